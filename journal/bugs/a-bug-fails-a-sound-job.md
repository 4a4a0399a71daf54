# A bug on a few machines failed a sound job as unrepeatable

**How it showed.** Six of twenty machines shared a bug. Of 408 jobs in `OutbreakTest`'s two sweeps, from seed 100, 15 failed as unrepeatable, and 4 of those shunned honest members. The test excused that failure.

**Found by** a model running those cases on more seeds.

**Causes.** Four outvoted members failed a job, however many agreed on the other side. And each machine that fails a specimen calls a panel against a member of the first one, so there were six tries for four faulty votes in a row. Two opposed proofs then failed the job.

**Fix.** Over a third of a small grid must be outvoted, or twelve members. A panel has six members from 18 peers on, and two more for each dissenter who agrees with another. One that contradicts a proof needs that proof's votes on top.

| Rules | Jobs | Failed | Honest member shunned |
|---|---|---|---|
| Before | 408 | 15 | 4 |
| Larger panels and splits | 401 | 2 | 2 |
| And the votes on top, and [a poll for every verdict](refusals-make-a-small-side-large.md) | 412 | 0 | 0 |

**What failed.** Drawing every panel without bids. A liar's flood of long checks then delayed jobs about 5 s more, so items far longer than the job's own still take bids, and panels of the old size.

**Test.** `OutbreakTest`, which no longer excuses the failure or keeps faulty machines off the first panel, and `CountTest`.

**Cost.** Two more runs for each dispute in a grid of 18 to 31, and one in the sizes next to those. Four liars among 30 peers cost about 1% more of a job.
