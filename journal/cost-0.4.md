# What 0.4.0 costs, and how large a loaded grid stands

**Problem.** Many protocols changed since release 0.3.0 (546e2d86), and nobody had timed the whole. Nor was it known whether today's `fleet` stands under load above 1,000 peers.

**Found.** The stall was [traced and mended later](absent-voters.md). [The release](#the-release) was measured again after that.

- **`real` is worse than in 0.3.0 on two of three fresh seeds.** On seed 81723 the grid stalls for 25 s, in three runs of three.
- **The loaded `fleet` stands at 3,000 peers, and is overloaded at 10,000 and 30,000.** The steady peers' threads fill, and their commonest frames are the transport's own.
- A small job on an empty grid takes 18% longer. An idle peer has about 7% less memory, and the worst slowdown in `real` fell from 20–23 to 12–15.
- `wrong`, `lost` and `changed` were 0 in all nine runs that gave a report. Three simulations were cut off, and gave none.

All ran on a VM of 32 EPYC cores that ran nothing else. To save time, two runs went side by side on 16 cores each, and the builds swapped halves from one pair to the next.
They shared caches and memory, so compare within a pair, and not with the published figures.

## Real jobs

`benchmarks/isolated.sh ./quarry lab run real --peers 16 --tasks compute --seed SEED --json`

| Seed | Commit | Goodput | Seconds | Plain CPU, s | Slowdown, median and worst | Repeated work | Longest stall, s | Busiest peer's messages a second |
|---|---|---|---|---|---|---|---|---|
| 81721 | 546e2d86 | 0.385 | 124 | 691 | 4.2, 19.9 | 0.041 | 1.4 | 3,098 |
| 81721 | da8f9f79 | 0.392 | 120 | 679 | 4.2, 15.0 | 0.037 | 0.7 | 3,680 |
| 81722 | 546e2d86 | 0.383 | 123 | 694 | 4.9, 20.3 | 0.023 | 0.3 | 2,133 |
| 81722 | da8f9f79 | 0.352 | 128 | 664 | 4.8, 12.4 | 0.053 | 0.3 | 3,143 |
| 81723 | 546e2d86 | 0.380 | 118 | 636 | 4.5, 23.0 | 0.042 | 0.2 | 2,574 |
| 81723 | da8f9f79 | **0.277** | 154 | 599 | 4.9, 12.9 | 0.098 | **24.5** | 2,890 |
| 81723 | e0dfb67b | **0.291** | 151 | 614 | | 0.105 | **24.7** | |
| 81723 | e0dfb67b | **0.289** | 151 | 612 | | 0.100 | **24.6** | |

Goodput is proportional to the plain programs' CPU time, which each run measures anew. It came out 2 to 6% lower for the new build, which is half of the gap on seed 81722.
The idle peer below ran on the same cores in the first six runs, and 0.3.0's is the busier, which may be why.

The last two runs were made to see whether the stall was chance. Its length is the same within 0.2 s, which suggests a timer or the end of a scripted fault. **It was not traced.**
In the first of the three, no ready task waited over 0.5 s for an idle peer. In the other two, `Tune`, the rounds of wide joins, ran each step 2.9 to 3.0 times, against 1.8 to 2.3 for the other kinds,
and 0.08 of the repeated work had the cause `other`. The seed's liar tells `FALSE_ACCUSATIONS`.

## Small jobs

`benchmarks/isolated.sh python3 benchmarks/small_jobs.py --peers 8 behind`, with the new script copied into 0.3.0, so that each build used its own client. Every answer was right.
Each figure is in seconds, of eight jobs of 14 queens.

| Commit | Alone, median | Behind 100 large jobs, median | The same, worst |
|---|---|---|---|
| 546e2d86 | 0.344, 0.329, 0.326 | 1.24, 1.92, 2.01 | 9.4, 10.7, 10.2 |
| da8f9f79 | 0.388, 0.369, 0.401 | 1.54, 0.83, 2.26 | 6.3, 13.8, 12.0 |

Alone, the new build was slower in every pair. Behind large jobs, these runs show no gain and no loss.

## An idle peer

`nice scripts/bench-idle-peer`, cut off after 165 s, beside the runs of `real`. These are its first two minutes of twelve, on busy cores, so 0.3.0 had not settled.

| Commit | MiB at 60 s | MiB at 120 s | Share of a core in the first minute | In the second |
|---|---|---|---|---|
| 546e2d86 | 219, 238, 218 | cut off, 212, 208 | 27%, 35%, 24% | cut off, 2.8%, 5.3% |
| da8f9f79 | 195, 197, 196 | 194, 196, 195 | 7.1%, 6.4%, 6.7% | 0.45%, 0.45%, 0.43% |

## The loaded fleet

All are single runs of e0dfb67b, with seed 1 and a load of two minutes.

### 3,000 peers

`./quarry lab sim fleet --peers 3000 --seed 1 --duration 2m --without inputs,drain --json` took 187 s on 16 cores.

| | |
|---|---|
| Goodput while full | 0.45; by 30 s, 0.32, 0.45, 0.46 and 0.45 |
| Repeated work | 0.086 |
| A small job of 4 s | 7.9 s at the median, and 17.4 s at worst |
| Jobs | 247, none late or unsaved |
| A steady peer's thread | busy 24% at the median, and 47% at most |
| A volunteer's pace | 10,900 MiB a day at the median, and 161,000 at most. `payloads.answer` is 79% of all traffic |
| Capped peers | 1,864 of 2,561 |

So the grid works, but at a pace that most volunteers' caps would not allow for a day. That pace is of the second minute, and a longer load might lower it.

With inputs (`--without drain`), the run got through its load in about 190 s, and was cut off at 240 s while it cancelled, with 26 jobs open. It has no goodput and no check of its history.
Its events fell from 198 for a peer-second to 116 as the load went on, unlike those of the overloaded runs below.

### 10,000 and 30,000 peers

A whole run would not have fitted the time. So a throwaway probe played the same script without inputs, on 32 cores, and read the steady peers every ten simulated seconds.
It was cut off after 130 s at 10,000 peers and after 280 s at 30,000. `lab sim fleet --peers 10000 --seed 1 --duration 2m --without inputs,drain` plays the same load.
A thread is full if it was busy for over 95% of the ten seconds. Goodput is that of the same ten seconds.

| Peers | After the first job | Goodput | Steady peers with a full thread | Events queued at them | Events for a peer-second |
|---|---|---|---|---|---|
| 10,000 | 10 s | 0.16 | 0 of 500 | 271,000 | 187 |
| | 20 s | 0.27 | 388 | 1,136,000 | 325 |
| | 30 s | 0.21 | 481 | 1,857,000 | 327 |
| | 40 s | 0.15 | 481 | 2,127,000 | 318 |
| 30,000 | 10 s | 0.13 | 0 of 1,501 | 584,000 | 165 |
| | 20 s | 0.26 | 1,164 | 3,385,000 | 330 |
| | 30 s | 0.20 | 1,392 | 5,737,000 | 333 |

Before the first job, under ten events were queued in all. These were a steady peer's commonest frames a second:

| Kind | 10,000, at 20 s | 30,000, at 20 s | 10,000, at 40 s |
|---|---|---|---|
| `transport.signals` | 675 | 672 | 547 |
| `transport.handshakes` | 398 | 426 | 575 |
| `stealing.notice` | 191 | 173 | 98 |
| `stealing.report` | 133 | 122 | 100 |
| `members.seek` and `members.found` | 140 | 132 | not in the first six |
| `transport.bounces` | not in the first six | not in the first six | 234 |

The two sizes look alike, so the limit lies between 3,000 and 10,000 peers. A guess, not tested: notices, reports and searches go to more peers than the cap on links allows, so that
many of them pay for a new link. Whether the grid recovers later, and whether it keeps its promises meanwhile, was not seen.

## The release

[The manual](../docs/performance.md) has the tables. Three VMs of 32 EPYC cores ran them, two runs side by side. Those of a repeated pair swapped halves. The VMs waited for their processors under 0.6% of the time.
The rows' commands were run by a throwaway script, and only some keys of each report came back, so `benchmarks/results` has those alone.

`real` first ran with 0.3.0 and 5a264f57c side by side. Then a rule about untested voters was taken back, as it gave wrong answers, and 5e2712130 ran on another VM, two seeds side by side. No answer was wrong, lost or changed.

| Seed | Commit | Goodput | Seconds | Plain CPU, s | CPU used, s | Slowdown, median and worst | Repeated work | Longest stall, s |
|---|---|---|---|---|---|---|---|---|
| 983615 | 546e2d86 | 0.457 | 109 | 724 | 1,451 | 3.9, 16.9 | 0.031 | 0.7 |
| | 5a264f57c | 0.469 | 106 | 724 | 1,408 | 4.0, 10.9 | 0.046 | 0.3 |
| | 5e2712130 | 0.407 | 115 | 682 | 1,543 | 3.9, **29.9** | 0.034 | 0.2 |
| 166166 | 546e2d86 | 0.400 | 110 | 650 | 1,480 | 4.1, 11.1 | 0.031 | 0.3 |
| | 5a264f57c | 0.396 | 104 | 605 | 1,400 | 5.1, 12.6 | 0.053 | 0.2 |
| | 5e2712130 | 0.410 | 118 | 708 | 1,582 | 4.4, 12.4 | 0.036 | 0.4 |
| 511723 | 546e2d86 | 0.403 | 113 | 673 | 1,536 | 4.2, 11.8 | 0.034 | 0.4 |
| | 5a264f57c | 0.409 | 111 | 665 | 1,438 | 4.8, 18.0 | 0.036 | 1.1 |
| | 5e2712130 | 0.451 | 120 | 806 | 1,663 | 3.3, 12.3 | 0.058 | 0.3 |
| 81723 | 5e2712130 | 0.426 | 115 | 687 | 1,573 | 3.6, 10.9 | 0.037 | 1.0 |

- **The stall is gone, and no gain in goodput is shown.** Within a pair the new build used 3 to 6% less CPU and ended 2 to 5% sooner, but it repeated more work and its median job was slower.
- **The yardstick moves more than the builds do.** The same plain programs took 665 s and 806 s, so neither 0.469 nor 0.451 says that the target is near.
- 5e2712130 used 10 to 16% more CPU than 5a264f57c, and its plain programs 10% more in all. That suggests a slower VM, but no pair tells it apart from a cost of the rule.
- Against 0.3.0, in three pairs, the wavefront takes 28 to 32% less time, merge sort 23 to 26% less, and the captured array 3 to 12% less. The other two data jobs are level. So are the searches, in one pair, but for `Reversi`, which took 9% longer.
- **`Lattice 20 32 50000000 1` takes 99 s in both, and took 10.7 s in 0.2.0,** with the same source and answer. It was [traced later](bugs/long-shared-tasks-leave-rounds.md).
- `Carry` took 17.5 and 10.8 s on one grid, beside a Maven build and five plain solvers, and 4.6 to 7.1 s on the other two. All are in the table.
- The plain solvers ran beside each other and the metering. They give the answers of `Tsp`, `Score` and `Perft`. Those of the other searches and the data jobs are from `quarry run` at 4625eecf.

Two starts gave no figure. `task_bench.py` read a JVM's warning as a number, because JVMs in two PID namespaces wanted one file of counters; it now turns them off. And 0.3.0 refused the folder that `job_inputs.py` gives to `quarry run`.

There was no time for `real-search`, `search`, `alone`, `campus-baseline`, small jobs, searches at f = 0, the skewed tree, four data rows, Task Bench's other patterns, or 0.3.0 on trees and graphs. Nor was `real` run on 224 cores. [The old figures](release-0.2.0-figures.md) have left the manual.
