# A half-saved job keeps its keepers from leaving (open)

**How it showed.** A model tester stopped a client in mid-upload, and had four of the job's eight first keepers leave. The job could never be saved. `quarry leave` on a fifth keeper was
refused, with a reason that blamed the other members' room or speed.

**Cause.** A keeper stays until its seat is handed over, and that takes a quorum.

**Why it stays.** The plain cure is to let a keeper go if it has never heard from a quorum. But receipts go to the client, so a job can be acknowledged before its keepers hear from each other.
If four are cut off then, the other four see just the same. They would all leave, and a saved job could never end. `HalfSavedTest.aSavedJobHoldsBackKeepersThatHaveNeverHeardFromAQuorum` is that case.

The refusal now names this cause too, and `--force` still works. `HalfSavedTest.aJobThatCanNeverBeSavedHoldsNoKeeperBack` is expected to fail.
