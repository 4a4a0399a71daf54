# A test counted the peers at work at one instant, and passed by its seed

**How it showed.** `FewFetchesTest.peersWhoseJobsEndFindOthersWithinTwoSeconds` wanted 87 of 96 peers at work 15 s after the other jobs' end. After the changes to keepers and placement it had 86.

**Found by** CI.

**Cause.** The count moves by several peers from one half second to the next. It was sampled 20 times on each of six seeds, between 10 and 20 s:

| | Mean | Least | Samples under 87 |
|---|---|---|---|
| 07e7ede9, which passed | 91.4 | 82 | 7 of 120 |
| The failing commit | 91.1 | 83 | 13 of 120 |

So both commits fail at some instants, and the order of events chose which. The longest wait for work was about 1 s on every seed of both.

**Fix.** The test takes the mean over the five seconds around that instant, against the same 87, and now must hold on three seeds. The bound on waits is unchanged. Whether the small difference is real was not traced.
A model that checked the change found my first window, which ended at 15 s, too kind, since the count falls over time.
