# A long job with `--memory 400m` starved every job that needed 1g

**How it showed.** A job of one tiny task had not run after 90 s. From the list of 0.2.0's known bugs.

**Cause.** Each core that came free was filled at once, so the heap never drained.

**Fix.** The job that is first in line has the room kept for it. It then keeps that for as long as it waited.

**What failed.** Keeping the room for one step only. Every join and every step of a check then waited for the heap to drain, and a job of 100 s took 160 to 208 s over six seeds. It now takes 127 to 151 s.
Giving that time to any job that had waited made it 224 to 298 s, since the job with the small need took it too. Only one for which several steps had to end gets it.

**Test.** `HungryRivalsTest`. On real peers the tiny job ends in 3 s.

**Cost.** Cores idle while a heap drains.
