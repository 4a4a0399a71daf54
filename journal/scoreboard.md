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

## What `real` still loses against 0.4.0

With cheap starts and few starts, `real` was no better than the figure that had been reported for 0.5.0. Either this hardware is slower, or starts were not the whole cause.
So 0.4.0 (`75ea438b`) and `f49e2337` took turns on 16 cores of an otherwise idle machine, on the seeds 24009, 24010 and 24011. No run had a wrong, lost, changed or late job.

| | 0.4.0 | `f49e2337` |
|---|---|---|
| **Goodput** | 0.428, 0.421, 0.377 | **0.332, 0.363, 0.332** |
| Seconds | 97, 88, 105 | 106, 103, 122 |
| Median slowdown | 5.2, 4.2, 4.2 | 8.5, 5.3, 7.6 |
| Worst slowdown | 23, 13, 8 | 42, 26, 34 |
| The plain programs' CPU seconds | 615, 554, 569 | 525, 559, 586 |
| First runs, over the plain programs | 0.97, 0.99, 1.22 | 1.17, 1.07, 1.22 |
| `check_cost` | 0.91, 0.88, 0.69 | 0.89, 0.84, 0.76 |
| `repeated_work` | 2.9%, 7.1%, 6.6% | 2.3%, 8.4%, 3.9% |
| `abandoned` | 0.3%, 1.2%, 0.8% | 0.7%, 0.5%, 1.5% |
| `step_wall_over_cpu` | 1.21, 1.18, 1.13 | 1.26, 1.25, 1.22 |
| Workers and rewriters started | 20, 20, 21 | 143, 158, 173 |

**Both are true.** 0.4.0 gives 0.38 to 0.43 here, where it was reported at 0.44 to 0.50. And the newer commit takes 9 to 16% longer on every seed.
The first pair overstates the gap in goodput: its plain programs were timed at 615 s and at 525 s, and with 525 for both, 0.4.0 has 0.37. So that yardstick can move by a sixth, and the seconds are the steadier figure.

Each thread's CPU time was read from `/proc` every second, and the steps' from the lab's records. These are core-seconds from the first job to the last end, as means of the three runs.

| | 0.4.0 | `f49e2337` | More |
|---|---|---|---|
| First runs and checks | 1,128 | 1,189 | **60** |
| Repeated and abandoned steps | 46 | 48 | 2 |
| Peers' own threads | 129 | 188 | **60** |
| Peers' compilers and collectors | 37 | 47 | 10 |
| Workers' compilers | 55 | 81 | 26 |
| Workers' starts | 1 | 24 | 23 |
| Workers' loading, collectors and other threads | 19 | 19 | 0 |
| The lab | 6 | 8 | 3 |
| Idle or unseen, dead and paused peers' cores included | 134 | 161 | 27 |
| All | 1,554 | 1,765 | 211 |

**Starts and compiling are now under a quarter of the gap.** None of the rest was traced. In this order:

1. The peers' own threads take 46% more, and more on every seed, for 8% more steps. The figure for 0.5.0 with one shared worker showed no such rise, so suspect what has come since, or the pipes and polling of many workers.
   One suspect is the new encoding of messages for their hashes, which `5456fb38` made far cheaper after these runs. So measure again first, and then profile one peer.
2. The same steps take 5% more CPU time. Each new worker runs them before they are compiled, which may be all of it.
3. For 0.47, all that is not a first run or a check must nearly vanish. Those alone are 2.1 times the plain programs, which allows 0.47 at most.

## The first whole comparison

0.5.0 and `c1ed20ce`, which has the cheaper hashing, took turns on the seeds 11724 to 11726, with all parts side by side. No promise broke.

| | 0.5.0 | `c1ed20ce` |
|---|---|---|
| `real`: goodput | 0.314, 0.300, 0.313 | 0.340, 0.356, 0.350 |
| 200 researchers; one researcher, seconds | no end; 53, 46, 52 | 57, 62, 71; 48, 47, 56 |
| The game's speed-up | 1.14, 1.15, 0.58 | 0.94, 0.86, 0.48 |
| `fleet`: drain, seconds; events a peer-second | | 198, 211, 350; 118, 104, 83 |

**The game lost a fifth on every seed,** which was not traced. The later quick compiler, and the wait before a job spreads, are the first suspects.

One more run, of `88a29c8d` alone on the seed 11724 and on another machine of that kind, gave 0.355 for `real`, 62 s for the 200 researchers, and 0.98 for the game. No promise broke.

## After teams, warrants and hosts that check each other

`e7896d24` and `0e71fd51` took turns on the seeds 6104 to 6106. No promise broke. The host's other tenants disturbed the older commit's first two runs and the newer one's first.

| | `e7896d24` | `0e71fd51` |
|---|---|---|
| `real`: goodput | 0.223, 0.399, 0.375 | 0.325, 0.379, 0.394 |
| its median slowdown | 5.4, 6.0, 5.3 | 6.2, 4.4, 5.0 |
| 200 researchers; one researcher, seconds | 89, 69, 62; 77, 60, 53 | 62, 58, 59; 49, 42, 42 |
| A job alone, over its target | 0.88, 1.05, 0.91 | 1.09, 1.23, 0.99 |
| The game's speed-up | 0.61, 1.09, 0.84 | 0.69, 1.02, 1.07 |
| `fleet`: goodput while full | 0.472, 0.469, 0.471 | 0.478, 0.481, 0.473 |
| its median MiB a day | 2,112, 2,159, 1,768 | 2,092, 2,042, 1,744 |
| its drain, seconds; events a peer-second | 182, 394, 217; 81, 82, 83 | 137, 221, 111; 66, 63, 74 |
| its poorest share | 0.52, 0.54, 0.33 | 0.60, 0.51, 0.32 |

**`real` gained nothing that stands out of the noise, and a job alone got slower on every seed.** That was not traced.
One run of `a2fd6e24`, whose pace was not yet capped, had a wait of 2.5 s in `fleet` and a poorest share of 0.10, on the seed 5566. That seed was not run again.
