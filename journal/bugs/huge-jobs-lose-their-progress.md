# A recursion 99,000 deep and a formula of 90,000 kept losing their progress

**How it showed.** Both take seconds under `quarry run`. On a grid, peers seemed dead, loans were lost, and the jobs began again. From the list of 0.2.0's known bugs.

**Cause.** One event could cost seconds. A graph got a node for every ready task at once, and a hand-over verified all its facts at once.

**Fix.** Tasks get their nodes a window at a time, and ledgers are read in slices. A ledger fits one message, and lists a large graph by its cut. One that comes after the reader has gone on is still used.

**Test.** `TaskGraphTest.theTasksOfAHugeGraphArePlacedAFewAtATime`, `ReadingTest.aLongLedgerIsReadInManyEventsAndWhollyBeforeTheEnd`. On five real peers that shared three cores with a test run,
the recursion ended in 315 s and a formula of 99,990 in 189 s, with no loan lost.

**Cost.** They are slow: each tiny task is lent, signed and verified by itself.

**Three more causes.** A model tester found that the recursion still did not end. [Tiny tasks](tiny-tasks-of-huge-jobs.md) now stay in one step. With leaves of 0.3 ms, traces of the simulator and of eight real peers showed these.

| Cause | Fix | Test |
|---|---|---|
| Each of a graph's 256 tiny joins got a certificate, which weighed five times the join in its parent's check. That took so long that holders were backed up | Results lighter than a certificate are checked with their parent, up to what one item holds | `DeepRecursionTest`: 5.3 runs for each step and 26 s before, 2.2 to 2.5 and 7 s on eight seeds after |
| A backup that had been handed a task counted as in its first step while it read the ledger. It was backed up after 3 s, and handed on next to nothing | It counts as having spawned | `LendingTest.aBackupThatHasBeenHandedTheTask...` |
| Thieves finished leaves twice as fast as the holder joined them. Some 60,000 results piled up, of which a ledger holds 30,000 | Past 8,192 nodes, a holder that is busy with quick steps places no more deferred tasks | `PileUpTest` |

A backup that hangs after a hand-over now costs a part of the task's age, as a liar's always could.

**What is left.** Such jobs keep their progress, and are slow. On eight peers that shared five cores, 90,000 leaves of 0.3 ms took 220 s as a formula, and the recursion of 99,000 took 499 s.
In the simulator, a depth of 99,000 ends in 22 s with 4.1 to 4.6 runs for each step, since holders that await a long chain of checks are still backed up.
Once, a peer that had just handed the root over got it again, and worked beside its successor for a minute. The simulator shows a likely cause if the successor is paused for 2.5 to 6 s, as a large ledger may pause a real one.
The first keeper gives it up and lends the root again, often to the idle peer that had it before. Keepers that still have the successor take no word for a holder that they have lately tried, which is their guard against a lying keeper.
So both work until the next backup. In 60 seeds the root came back 30 times, and in two of those both holders stayed for over 8 s: for 23 and 50 s. Those jobs took no longer than the rest, so the guard was left as it is.

**What failed.** Before those causes were known, giving a holder a millisecond for each level above its task cut the backups from 21 to 12, but not the runs (4.5 a leaf, then 5.0):
the shallow loans wait longest and gain least. It would also have let a liar stall every round of a long loop for longer, so it was dropped.
Patience by the size that a holder reports would be a liar's for the asking. A cure probably needs progress that a lender can verify.
