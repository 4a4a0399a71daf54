# A recursion 99,000 deep and a formula of 90,000 took minutes on a grid

**How it showed.** The promise check's `deepest` and `widest` missed their times. The recursion had counted 31 million tasks, of 297,000. From the list of 0.2.0's known bugs.

**Cause.** A trace of eight real peers showed two.
- A step ended as soon as its stack was too large for a frontier. Each waiting leaf and join then became a step, to be lent, signed and verified: some 550 a second, for work of a microsecond each.
- In a job that has a shared task's class, even one that nothing calls, a step ran on to the bottom, then cut at level 256 and threw the rest away. It counted those tasks too.
  So each of 222 steps ran some 120,000 tasks. `quarry run` did the same.

**Fix.** A step whose stack is full notes the cut, and goes on as a trial while its tasks average under 0.1 ms. It reports its outcome, or else the noted cut with the count up to there.
Trials that fail back off. A step that has met no shared task is cut like that of any other job.

**Test.** `TrialTest`. On eight real peers the recursion is now one step, and ends in 1 s. The formula is one step too.

**Cost.** A failed trial wastes up to 2 s of instructions, or 8 s of slow code. Longer tasks still travel one by one: see [the other half](huge-jobs-lose-their-progress.md).
