# Two large values kept each other out

**How it showed.** Each of eight keepers had room for one of two values. Four got one first and four the other, and neither job ever ended. It was a lead from reading the code, and the simulator reproduced it.
An independent tester (a model) found it on real peers too, with five or six jobs that raced for the last of a share.

**Cause.** A keeper voted for a value as soon as it had it. The vote might be in a quorum that it had not heard of, so it had to keep the value for good.

**Fix.** It votes only once a quorum says that it has the value. Until then nothing rests on its copy. If too few keepers are left to make that quorum, it gives the room
to a smaller value that needs it, or to an equal one whose job has the lesser ID.

**Rejected.** Letting go after a vote, when four others say that they have no room. One of the four may lie, and then show a lock on a value that nobody has any more.

**Tests.** `RoomTest.twoValuesThatSplitTheRoomDoNotBothWait`, `oneOfManyJobsGetsTheLastOfAShare` and `aValueThatTooFewHaveRoomForGivesWayEvenAfterARestart`.

**Cost.** One more message between keepers before a job with payloads in its value ends. The job that gave way may have to make its value again.
