# `result --wait` did not wait for a silent grid

**How it showed.** Started during an outage, it exited with 69 after 9 s and not 90, with no `id`. An unanswered `cancel --json` had none either.

**Found by** an independent tester (a model), on real processes.

**Cause.** The first request was made outside the loop that bears silence.

**Fix.** All requests of a wait go through that loop, and `cancel` names the job.

**Test.** `FoldersTest.aStoppedGridIsWaitedForAndTheSilenceNamesTheJob`.

**Cost.** None. The same tester found that Python waits 180 s for a frozen local peer. That is left, and the manual now says so: a shorter limit would cut off a slow compilation.
