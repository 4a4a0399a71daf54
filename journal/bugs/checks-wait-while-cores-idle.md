# On two members, long checks held other jobs up while cores idled

**How it showed.** Beside a job with two steps of 130 s, forty tiny jobs waited 450 s in all. A job of two steps of 30 s took 78 s where 60 would do.

**Found by** a model that tested the fix for [endless checks](endless-checks.md).

**Cause.** A long check uses up its host's ration, and that host had no other checker. Its short checks also waited for its long one to end.

**Fix.** On a grid of under eight peers, a check beyond the ration gets the cores and the memory that nothing else wants. A member may have one such step for each core, and one more that is short.
A larger grid has other checkers, and is as it was.

**Test.** `EndlessChecksTest.tinyJobsOnTwoMembersWaitForNoLongerThanTheLongChecksRun` and `aJobOnTwoMembersEndsWithItsLastCheck` fail without the fix. The tiny jobs now wait 129 s, and beside steps of ten minutes 307 s in place of 1,388 s.

**Cost.** On such a grid a liar can keep idle cores busy. Beside 24 kinds of flood, another job took about as long as before in 22, a tenth longer in one, and 476 s in place of 291 s in one.
A host's short checks still wait for the first minute of its long one, if the checker has no other core.

**What failed.** Idle cores alone left 361 s of the wait, since the short checks stayed behind the long one.
