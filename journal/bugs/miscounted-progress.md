# Status miscounted running tasks, recoveries, work and the pace

**How it showed.** A resumed job's time left was up to 15 times too short. "Tasks", "Tasks running" and "Parts taken back" were false at times, and `profile` undercounted.

**Found by** a review. We then ran a job of 410 s on 8 simulated peers, in 4 shapes with 4 seeds each, and gave each peer in turn one fault.

| Figure | Cause | Fix |
|---|---|---|
| Time left | Work that is read back from ledgers arrives within seconds, and counted as pace | Reports say how much was regained, and the pace leaves that out |
| Tasks running | A step that had given its core to another job counted. So did the last report of a silent holder, and on the page that of a job whose keepers did not answer | The first counts as ready, and the others not at all |
| Parts taken back | Each polite hand-over counted, and a lost holder of the root did not | Only silence counts, at keepers too |
| Work and tasks | An orphan's outcome came through a note with no cost. If the last holder had left no ledger, any earlier one's count was taken | A note has its cost. The largest earlier count is taken |

The least and greatest work counted, in seconds, of 16 runs. Other changes landed between the two columns, and the two fixes were not measured apart:

| Fault | Before | After |
|---|---|---|
| Pauses | 197 to 410, with up to 10 recoveries | 388 to 411, with up to 1 |
| Shutdowns | 282 to 412 | 400 to 464 |
| One resume | 113 to 419 | 406 to 426 |
| Silent crashes | 289 to 744 | 290 to 746 |

On 4 real peers, a job that was resumed at 29% gave 0.8 to 1.2 times its true time left until it was two thirds done, and 0.4 to 1.5 times after that (one run, and none before the fix).

**The deeper cause.** Crashes were no better. A successor added its predecessor's whole sum to reports that might overlap it, and counted nothing for a fact that no sum held.
Each fact now has its cost, also at a home, and a holder sums over its tree. These are the seconds of work counted, without rework, in 16 runs of the job of 410 s:

| Fault | Sums | Costs of facts |
|---|---|---|
| Pauses | 378 to 410 | 410 |
| Silent crashes | 402 to 570 | 404 to 410 |
| Crashes that break links | 403 to 695 | 394 to 410 |
| A blackout | 405 to 410 | 410 |

The second column was measured before checks and the outcomes that homes keep had costs.
A successor's sum dips until it has found the facts, so a keeper holds the CPU time at its peak for up to 30 s.
This fix was once taken back, since it moved `CostOfAConvictionTest` into [an older fault](two-holders-of-a-root.md).

**Test.** `ProfileTest`, `RecentPaceTest` and `PageTest`. The test of running tasks first allowed few sums above the number of cores, and 13 of 40 were: reports are of different moments. It now bounds their mean.

**Cost.** About 20 bytes for each fact in a ledger. A fact from a ledger of 0.4.0 has no cost, so a job that runs through an upgrade counts too little.
