# A half-saved job kept its keepers from leaving

**How it showed.** A model tester stopped a client in mid-upload, and had four of the job's eight first keepers leave. The job could never be saved. `quarry leave` on a fifth keeper was
refused, and cancelling the job changed nothing. The job also counted against its researcher for good.

**Cause.** A keeper stays until its seat is handed over, and that takes a quorum.

**Fix.** With no quorum in reach:

- A keeper may leave if the owner has cancelled the job, or if so many first keepers have left in good order that no quorum can meet. Those could not have left a saved job.
- A job for which nothing runs counts an eighth against the limits on unfinished jobs.
- A cancelled job is dropped after the retention. Its tombstone keeps that committee from meeting again.

**Test.** `HalfSavedTest.keepersMayLeaveAHalfSavedJobOnceFourOthersHaveLeftInGoodOrder` and the three after it.

**Cost.** If keepers leave a cancelled job, its cancellation may never become final.

**What stays.** If the four are only silent and nobody cancels, the others still need `--force`. Receipts go to the client, so a job can be acknowledged before its keepers hear from each other.
If four are cut off then, the other four see just the same. They would all leave, and a saved job could never end. `aSavedJobHoldsBackKeepersThatHaveNeverHeardFromAQuorum` is that case.
Holding receipts back until a quorum has greeted only moves the doubt, since the sender of the last message never knows whether it came. `aJobThatCanNeverBeSavedHoldsNoKeeperBack` is expected to fail.
