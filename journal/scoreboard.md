# One scoreboard

**The problem.** The goodput of `real` fell from 0.47 to 0.35 in 0.5.0, and thirty researchers stalled eight peers. Nobody saw either before the release. The published figures take hours, and had no row for many researchers.

**The design.** `benchmarks/scoreboard` drives a checkout through its commands and its documented Java client, so it can measure a release that lacks it. Each part runs in process and network namespaces of its own, so cutting off a stall ends all its processes.
Parts take blocks of eight cores as those come free.

- A lab scenario for the crowds was the other choice. The last release could not have played it.
- The 200 clients share one JVM. One process each would cost the eight cores more than the jobs do.
- A stall exits with 0, and only a broken promise with 1. Otherwise every run of 0.5.0 would count as failed, and give no figures.

**0.5.0 on an otherwise idle virtual machine of 32 cores,** with the parts side by side, on three fresh seeds. No answer was wrong, lost or changed.

| | 18761 | 849470 | 477568 |
|---|---|---|---|
| `real`: goodput; median slowdown | cut off at 340 s | 0.290; 14.6 | cut off at 340 s |
| 30 researchers: jobs of 60 open after 80 s; workers started | 29; 243 | 46; 223 | 9; 255 |
| 200 researchers: jobs open at the cut; a volunteer's MB | 200; 2,376 | 200; 2,387 | 200; 2,435 |
| One researcher's 200 jobs, seconds | 78 | 95 | 55 |
| `Score` on 8 cores, over its plain solver on one | 0.68 | 0.50 | 0.54 |
| The whole run, seconds | 351 | 368 | 341 |

**Wrong guesses.**

- I allowed `real` 340 s, reckoning with 150 s of load. It first runs every job twice with no grid, and with all 32 cores busy it passed that limit twice. The limit is now 420 s.
- Ten jobs alone of 11 s each never fitted into 120 s, so they now take 5 s each. The release has no figures for those yet.
- Cores of one virtual machine are not independent. One researcher's jobs took 55 s when the machine's cores waited 11 s in all for the host's, and 95 s when they waited 542 s. Compare only runs that took turns.
