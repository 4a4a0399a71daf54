# A liar sat on a job's tasks, and its needless loans kept their backups waiting

**How it showed.** `quarry lab sim chaos-all --peers 12 --seed 7300030` had no result for a checked job 1,200 s after the last fault.

**Found by.** [A sweep](../chaos-0.4.md). A dump of the tree of loans every 40 s showed the root's holder waiting for about 120 tasks, all hinted at by the liar, while the grid ran the liar's copies of the job.

**Cause.** Three things together.

1. An overdue backup went only to an idle core while its lender had other work *of the job*. Needless loans bear the job's name, and left no core idle. So only the backstop acted, on two tasks every two minutes or more.
2. A join that ends drops the guesses that it does not rest on. When one hint was overturned, the join made them all again, ended on the liar's other hints, and dropped them again: up to once for each hint.
3. Nothing kept the liar from making more needless loans.

**Fix.**

1. A second run *presses*, and goes to any thief, if only suspects have the task, or if its own root has had nothing to run for 16 s.
2. An overturned hint voids its hinter's others in that join.
3. [Credit](../credit.md).

The seed now ends 87 s after the last fault. With the first fix alone it had not ended after 260 s. Twelve fresh seeds with needless loans ended within 206 s.

A backup that presses still needs a thief, and endless loans leave none. So a job of 8 s waited for the standstill's two minutes, which a model found when it forced that case.
A lender whose core is busy with the job's other work now takes such a task back after half a minute or more. Six seeds took 38 to 54 simulated seconds, against 80 to 146.

**Test.** `EndlessLoansTest.aTaskThatTheLiarSitsOnGetsItsBackup`. The case in `WastersTest` plays the lab's lies together, and now also passes if nothing presses.

**What failed.** At first hand-overs pressed too. Honest subtrees are often overdue, so a job with no faults repeated more of its inner tasks, and `WorkTest` failed.
So did backups of steps of 150 s, which are always overdue: a job with an outbreak did 6.56 times its sequential work, and 6.08 without them, on one seed. Nothing presses now in a job with steps of 30 s or more.
