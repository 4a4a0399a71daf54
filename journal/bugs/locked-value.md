# A job could neither end nor be cancelled

**How it showed.** Two keepers had no room for the value, and two others crashed. It was on the list of 0.2.0's known bugs.

**Cause.** A keeper ignored a lock on an outcome whose bytes it lacked, so no view could change.

**Fix.** It follows such a lock, since the quorum that made it has the bytes. It still casts no first vote without them. A keeper that has had no room for 10 s gives its seat to a peer that has.

**Test.** `LockedValueTest` and `RoomTest.keepersWithoutRoomHandTheJobToPeersThatHaveIt`.
