# A long search in a cycle hid a true task after it

**How it showed.** In a cycle of shared tasks, `any(the cycle, a search of 2^40 leaves, true)` had no end on four peers. 0.2.0 gave `true` in 2 to 5 s.

**Found by** a model that tested [the fix for cycles through searches](cycles-through-searches.md), which caused it.

**Cause.** A cycle's solver never gave a search up, so the step was never cut and no other core got the true task. A checked task with a long solver did the same.

**Fix.** A host gives both up inside a cycle by the rule that held for searches outside one: after 100 ms, or as long as the step has run or is to be patient.
Its patience doubles with each cut, so a cycle that needs the search still ends. The job now takes 1 to 3 s.

**Test.** `aLongOneInACycleDoesNotHideTheTasksAfterIt` and `aCycleThatNeedsALongOneStillEnds` in `InlinedSearchTest`.

**Cost.** A cycle that needs a long search or solver starts again until one worker is patient enough, and each worker learns that for itself. Meanwhile the grid may run the search too.
As in 0.2.0, nothing reserves a core for the true task: a search to its left may fill them all.

**Rejected.** Letting the cycle's solver put a long search off and go on to the next input. A host's table could then hold a value that a checker, which goes from left to right, never reaches.

A second tester's ring of three tasks, each with a search of 2^40 leaves before the true one, waited for those searches in 7 tries of 13 on four peers. On 0.2.0 it did in 1 of 14. That was not traced, and [a cure was tried](any-waits-for-long-searches.md).
