# A recursion 99,000 deep and a formula of 90,000 kept losing their progress

**How it showed.** Both take seconds under `quarry run`. On a grid, peers seemed dead, loans were lost, and the jobs began again. From the round's list of known bugs.

**Cause.** One event could cost seconds. A graph got a node for every ready task at once, and a hand-over verified all its facts at once.

**Fix.** Tasks get their nodes a window at a time, and ledgers are read in slices. A ledger fits one message, and lists a large graph by its cut. One that comes after the reader has gone on is still used.

**Test.** `TaskGraphTest.theTasksOfAHugeGraphArePlacedAFewAtATime`, `ReadingTest.aLongLedgerIsReadInManyEventsAndWhollyBeforeTheEnd`. On five real peers that shared three cores with a test run,
the recursion ended in 315 s and a formula of 99,990 in 189 s, with no loan lost.

**Cost.** They are slow: each tiny task is lent, signed and verified by itself.

**Still open.** A tester's run of the recursion on eight peers counted 19 times its tasks in 150 s. On eight peers that shared three cores, it lost most of its figures at some hand-overs, and had not ended after ten minutes.
Its graphs do not fit a message, so each new holder runs the way down again from the cuts. By reading, facts that it has not reached by the next hand-over are lost, and orphans below give up after 30 s.
Hand-overs grow rarer with a job's age. In the simulator, a depth of 30,000 ends in 28 s with each leaf run 6.6 times. `DeepRecursionTest` shows it, and is expected to fail.

**What failed.** A trace at depth 30,000 shows that most repeated runs are backups of holders that already have their outcome, and are certifying some 10,000 joins each.
Their ledgers of 5 to 10 MB come after the reader has gone on. Giving a holder a millisecond for each level above its task cut the backups from 21 to 12, but not the runs (4.5 a leaf, then 5.0):
the shallow loans wait longest and gain least. It would also have let a liar stall every round of a long loop for longer, so it was dropped.
Patience by the size that a holder reports would be a liar's for the asking. A cure probably needs progress that a lender can verify.
