# Cached inputs kept a result out

**How it showed.** After three jobs with 20 MB of inputs, a 30 MiB result waited until its keepers restarted. It was on the list of 0.2.0's known bugs.

**Cause.** Code and inputs take from the room for values, and nothing evicted idle ones for a value's sake.

**Fix.** Idle ones may fill a sixteenth of that room, and all go when a result does not fit.

**Test.** `RoomTest.theInputsOfEndedJobsGiveTheirRoomBack`.

**Cost.** Inputs that are used again may be fetched again.
