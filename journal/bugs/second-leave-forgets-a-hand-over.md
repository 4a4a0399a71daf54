# A refused `leave` succeeded at the second try, and lost the job

**How it showed.** A keeper decided a hand-over that its silent heir never confirmed, so `leave` was refused. A second `leave` erased the only copy of that decision.

**Found by** an independent tester (a model), on real processes.

**Cause.** Such a job was known only to the call in which the seat was given up.

**Fix.** Every record past a job's first committee must be with peers that stay.

**Test.** `BequestTest.aHandOverThatNoHeirHasConfirmedIsRefusedEachTime`.

**Cost.** A peer that holds such a record for others cannot leave while it is cut off from them.

**What failed.** A second tester found that a former keeper which came back after the retention could no longer leave: the others had dropped the job, and ignored its stale record.
They now answer that it is superseded, in a new field of protocol 3 (`aFormerKeeperOfAJobThatAllHaveDroppedMayLeave`).
