# The figures of release 0.1.0

These are the measurements that the manual gave for release 0.1.0 (commit `4a4ff4d`), whole and with their methods. They come from
several commits, which each section names. The work core has been rebuilt since, so they are a baseline and do not describe
today's product. Commands, scenarios and terms are those of that release, and links into `docs/` lead to today's pages.

## Headlines

| | Quarry, f = 0 | Quarry, f = 1 | Best of Ray and Dask, which check nothing |
|---|---|---|---|
| Efficiency on 16 cores, 50 ms tasks | 0.89 | 0.42 | 0.85 |
| 5 ms tasks | 0.84 | 0.40 | 0.37 |
| 1 ms tasks | 0.85 | 0.40 | 0.07 |
| Empty tasks a second | 67 million | 31 million | 3,100 |

The grid's figures are medians of three runs; [performance](#performance) has the commits, the worst runs and a crowded host.
On a full grid of 16 peers with mixed jobs, a liar and departures, goodput at f = 1 is 0.39 of the cores offered in a run
of 80 s. Over an hour, on 12 peers, it is 0.45.
When the host of a 10,000-wide join dies at 90%, [at most 0.2%](#faults) of its finished children run again.

## Performance

Unless said otherwise, figures are from 16 cores of a 32-core AMD EPYC (Zen 3) virtual machine, over loopback, mostly while
another measurement ran on the other 16. The host had other tenants. Equal runs differ by up to 0.07, and by far more when
those [took its cores](#on-a-crowded-host).

### Against Ray and Dask

The grid ran three times, at `71b130d` for the first row and at `ecc36fd` for the others; its columns give the median, then
the worst and the best run. Ray 2.54.0 and Dask 2026.8.0 ran once, half an hour before `ecc36fd` on a like machine. Their
second figures were taken between the grid's runs of that commit.
Every answer equalled a sequential run's. [benchmarks/](../benchmarks/README.md) has the set-up and each system's sizes.

```sh
benchmarks/compare long quarry-0 quarry-1 ray-16x1 dask
benchmarks/compare short quarry-0 quarry-1 ray-16x1 ray-1x16 dask forkjoin
```

**Efficiency** is the leaves' CPU time over 16 times the wall time. Ray and Dask check nothing, so f = 0 is the
like-for-like column; it still pays for audits. At f = 1 everything runs twice, so the ceiling is 0.5.

The grid's leaves do fixed arithmetic and are timed as plain Java. The others' leaves burn a fixed CPU time. Counted
their way, the grid's medians on long jobs at f = 0 are 0.86 to 0.90.

#### Jobs of 30 s or more

| Work | Ray | Dask | Quarry, f = 0 | Target | Quarry, f = 1 | Target |
|---|---|---|---|---|---|---|
| Binary tree, 50 ms leaves | 0.77, 0.75 | 0.85, 0.82 | 0.89 (0.88-0.89) | 0.90 | 0.42 (0.42-0.43) | 0.45 |
| Binary tree, 5 ms leaves | 0.22 | 0.37 | 0.84 (0.81-0.88) | 0.85 | 0.40 (0.38-0.42) | 0.42 |
| Binary tree, 1 ms leaves | 0.05 | 0.07 | 0.85 (0.84-0.88) | 0.85 | 0.40 (0.40-0.42) | 0.42 |
| One join, 5 ms children | 0.46 | 0.56 | 0.86 (0.86-0.89) | 0.85 | 0.42 (0.41-0.43) | 0.42 |
| Skewed tree, 50 ms leaves | 0.86, 0.83 | 0.88, 0.86 | 0.85 (0.84-0.88) | 0.90 | 0.40 (0.40-0.42) | 0.45 |
| Empty tasks a second | 1,900 | 3,100 | 67 million (65-84) | 20 million | 31 million (31-43) | 10 million |

By the median, the grid meets the targets for empty tasks, and for the wide join at f = 0. It is within 0.003 of those for
1 ms leaves at f = 0 and the wide join at f = 1, and misses the rest. With 50 ms tasks it is level with Dask: a little
ahead on the binary tree, and a little behind on the skewed one.

#### On a crowded host

The latest run, at `25cefe0`, lost up to a third of its cores' time to other tenants, and was stopped before its third round.
**Taken** is that share, over the three to five minutes around each row.

| Work | Taken | Ray | Dask | Quarry, f = 0 | Quarry, f = 1 |
|---|---|---|---|---|---|
| Binary tree, 50 ms leaves | 7% | 0.64 | 0.79 | 0.83 | 0.36 |
| Binary tree, 5 ms leaves | 35%, 28% | | | 0.59, 0.66 | 0.24, 0.27 |
| Binary tree, 1 ms leaves | 35%, 13% | | | 0.44, 0.74 | 0.19, 0.32 |
| One join, 5 ms children | 13% | | | 0.75 | 0.32 |
| Skewed tree, 50 ms leaves | 28%, 13% | 0.48 (28%) | 0.60 (28%) | 0.51, 0.79 | 0.22, 0.33 |

#### Short jobs

| Work | Ray, best | Dask | `ForkJoinPool` | Quarry, f = 0 | Quarry, f = 1 |
|---|---|---|---|---|---|
| 4,096 leaves of 50 ms | 0.80 | 0.82 | 0.89 | 0.83 (0.83-0.85) | 0.42 (0.41-0.43) |
| 4,096 leaves of 5 ms | 0.26 | 0.39 | 0.86 | 0.60 (0.58-0.64) | 0.32 (0.32-0.35) |
| 4,096 leaves of 1 ms | 0.07 | 0.10 | 0.93 | 0.33 (0.32-0.39) | 0.21 (0.20-0.23) |
| 10,000 children of 5 ms | 0.52 | 0.51 | | 0.73 (0.71-0.81) | 0.38 (0.38-0.40) |
| 3,000 leaves of 50 ms, 40 deep | 0.89 | 0.84 | | 0.76 (0.75-0.83) | 0.39 (0.39-0.41) |
| 16,384 empty leaves, thousand tasks a second | 2.0 | 3.3 | | 140 (116-187) | 91 (83-117) |

The grid is ahead when tasks last 5 ms or less, and well behind on the short, deep tree.

#### Where the rest goes

On 8 Zen 5 cores, with `./quarry lab run tree --peers 8 --collusion 0 --leaf-ms 50`, by each thread's CPU time:

| Share of the cores | 3,000 leaves, 21 s | 30,000 leaves, 200 s |
|---|---|---|
| First runs, metering included | 89% | 93% |
| Audits | 2% | 1.6% |
| The peers' protocol threads and pipes | 4% | 2.8% |
| Compiling, in processes that are seconds old | 2.5% | 1% |
| The rest: the start, the tail, and the lab itself | 2.5% | 1.5% |

### The main job

`./quarry lab run campus-baseline --peers 16` runs 32 jobs at f = 1, with a liar, slow machines, pauses and departures. In
`campus-deaths`, two more peers die at peak load and stay down for a minute. [lab.md](../docs/lab.md) defines the figures.
Three runs each. The first two rows ran side by side on the two halves of an otherwise idle 32-core EPYC machine, and swapped
halves each round.

| Commit | Seconds | Goodput | `slowdown`, median | `slowdown`, p99 |
|---|---|---|---|---|
| `1b11950` | 80, 79, 79 | 0.385, 0.404, 0.385 | 3.5, 2.6, 3.1 | 17, 39, 37 |
| `3f45c1d` | 82, 78, 79 | 0.374, 0.413, 0.380 | 2.8, 3.2, 3.3 | 41, 17, 16 |
| `e99e6a1`, two deaths | 102, 102, 97 | 0.377, 0.372, 0.393 | 3.6, 3.1, 3.2 | 29, 30, 29 |

No job was wrong, lost or changed, and the two commits' goodput is level. With 32 jobs, p99 is the worst one, so it varies widely.
The baseline commit, `ab4b430`, has no figure, as it stalls with 22 of the 32 jobs ended. An [hour's run](#an-hour-on-real-processes),
with fewer faults a minute and warm compilers, reaches 0.449.

### A job of one task

From submission to the decided result, on a new grid of 16 peers at f = 1, at `e99e6a1`:
`benchmarks/isolated.sh python benchmarks/one_task.py`.

| Through | Runs | Median | 90th percentile | First | Target, median |
|---|---|---|---|---|---|
| The HTTP API | 101 | 71 ms | 96 ms | 0.6 s | 100 ms |
| The command line | 21 | 0.88 s | 1.16 s | 1.9 s | 1 s |

### Requests

Medians from `python benchmarks/endpoints.py GRID/researcher` on a new grid of 16 peers, through the HTTP API, at `e99e6a1`.
Rows with a star are from `590d5b3`, on an otherwise idle machine, where the other rows were up to a third faster.

| Request | Usual | Ten times that |
|---|---|---|
| Submit one task and get its result, with 100 and 1,000 jobs saved | 71 ms | 52 ms |
| The same with a source that is new | 182 ms | |
| List 100 and 1,000 jobs | 11 ms | 79 ms |
| Status by name, among 100 and 1,000 jobs | 15 ms | 81 ms |
| Submit with 7 MiB of input, and with 70 MiB at `71b130d` | 0.84 s | 4.9 s, at worst 5.2 |
| `quarry submit` with 25 and 250 MB of input, once | 3.5 s | 17 s |
| Status with a value of 1.5 and 15 MB \* | 80 ms | 0.71 s |
| Result of 1.5 and 15 MB \* | 0.21 s | 1.8 s |
| Status of a running job; cancel \* | 7 ms; 28 ms | |
| The page, and each of `/v1/grid`, `/v1/peers` and `/v1/machine` \* | under 2 ms | |

Large inputs are the slowest. They go to one peer, which sends at most 128 MiB a second to three keepers at a time, and each
of those hashes and stores them. The 4.9 s are from an otherwise idle machine; beside another measurement, `e99e6a1` took 7.2 s. Straight after the 250 MB
input, the status and the result of the 1.5 MB value took 0.28 s each.

### The cost of metering

`scripts/bench-metering` gives the thread CPU time of sandboxed code over that of the same classes as plain Java. Plain
Java runs in a JVM with default flags, and sandboxed code in one with the worker's JIT flags and collector. The two warm
up, then take turns 11 times. **Ratio** is the range of the medians of three such pairs of JVMs, and **worst run** the
highest of the 33 turns. Measured on a 4-core AMD EPYC virtual machine, three pairs at a time.

| Example, with the step engine's time | Ratio | Worst run | Target | Million fuel a millisecond |
|---|---|---|---|---|
| `Tree binary 4 25` | 1.02-1.04 | 1.21 | 1.03 | 12-13 |
| `Queens 13` | 1.09-1.16 | 1.31 | 1.15 | 7-8 |
| `ConnectFour 5 5` | 1.08-1.14 | 1.53 | 1.15 | 26-28 |
| `Uts T1` | 1.05-1.18 | 1.31 | 1.15 | 6-7 |
| `Integrate` | 1.00-1.19 | 1.38 | 1.15 | 19-20 |
| `SubsetSum 28` | 1.19-1.30 | 1.70 | 1.15 | 41-42 |

`ConnectFour` meets its target and `SubsetSum` misses it. The other four lie on either side of theirs. `Factor 3 52` gave
1.02 to 1.08 in six pairs, one at a time on the 32-core machine, and 1.29 in its worst run.

Small programs that the meter is not tuned to, with a geometric mean of 1.13:

| Program | Ratio | Worst run | Program | Ratio | Worst run |
|---|---|---|---|---|---|
| fft | 0.95-0.96 | 1.63 | n-body | 1.07-1.08 | 2.13 |
| collatz | 0.97-0.98 | 1.13 | sort by key | 1.12-1.17 | 1.62 |
| mandelbrot | 1.00-1.01 | 1.05 | grid walks | 1.13-1.22 | 1.69 |
| edit distance | 1.00-1.02 | 1.18 | monte carlo | 1.34-1.43 | 1.73 |
| crc | 1.00-1.01 | 1.06 | word count | 1.41-1.60 | 2.12 |
| maze | 1.02-1.06 | 1.11 | binary trees | 1.59-1.66 | 2.54 |
| quicksort | 1.00-1.04 | 1.11 | | | |

Kernels that do one thing only, to show its cost:

| Kernel | Ratio | Worst run | Kernel | Ratio | Worst run |
|---|---|---|---|---|---|
| matrix | 0.92-1.19 | 1.35 | table-sized array | 1.21-1.32 | 1.40 |
| maximum | 0.99-1.00 | 1.07 | lambda | 1.29-2.03 | 2.29 |
| square | 1.00-1.13 | 1.20 | fib | 1.32-1.50 | 1.75 |
| stencil | 0.99-1.02 | 1.14 | flat matrix | 1.41-1.43 | 1.61 |
| gcd | 0.99-1.02 | 1.08 | virtual calls | 1.45-2.01 | 2.95 |
| small methods | 0.98-1.04 | 1.31 | permutations | 1.56-1.68 | 2.27 |
| sin cos | 1.00-1.04 | 1.16 | ackermann | 1.67-1.90 | 2.40 |
| log | 1.06-1.10 | 1.65 | short loops | 1.72-1.99 | 3.02 |
| sieve | 1.08-1.15 | 1.49 | stream | 1.78-2.18 | 2.79 |
| exp | 1.14-1.37 | 1.56 | static map | 2.29-2.40 | 2.81 |
| search | 1.15-1.26 | 1.84 | pow | 6.72-6.94 | 7.14 |
| knapsack | 1.08-1.82 | 2.05 | | | |

What costs most is a call that does almost nothing and may recurse, a loop of a few rounds in a method of its own, a
stream, a lookup in a static collection, and `Math.pow` with any exponent but 2.

## Faults

What crashes, sleep and splits cost. All jobs have f = 1. `wrong`, `lost` and `changed` were 0 in every run.
[Guarantees](../docs/guarantees.md) names the tests, and [trust](#trust) covers liars.

### Simulated

`./quarry lab sim SCENARIO` on `ecd8785`, seed 1 unless a row says otherwise. [The simulator](../docs/simulator.md) describes each
scenario. Rework is CPU time over that of the same jobs with no faults, less one.

| Scenario | Case | Result | Target |
|---|---|---|---|
| `pairs` | any two machines go with their disks, in 136 runs | work resumes within 5.9 s | 10 s |
| `orphans` | a 10,000-wide join's holder and its lender die at 90%; seeds 1 to 8 | at most 0.2% of finished children run again | 2% |
| `orphans` | a spine's hosts die in pairs; seeds 1 to 8 | mean rework 0.19% at depth 10 and 0.15% at depth 40; at most 0.27% | 5% |
| `stragglers` | 5% of peers are 20 times slower; seeds 1 to 8 | 1.16 to 1.29 times the usual time | 1.5 |
| `stragglers` | 5% of peers take work and never finish; seeds 1 to 8 | 1.05 to 1.11 times | 1.5 |
| `sleepers` | 40% of peers sleep for ten minutes | no honest peer shunned; 2.03 runs a step | |
| `partition` | a campus, then half the grid, is cut off | no honest peer shunned; 2.8 runs a step | |
| `overload` | three times the grid's capacity | 411 of 1,000 are told busy; all are answered within 0.6 s | 10 s |

Both sides of a partition run every job of which they have a keeper.

One seed says little about rework in `campus`, so these are means and their standard errors from `--seeds 18`, about 2,400
jobs a row. The targets held in every seed. `repeated_work` counts every surplus or abandoned
run directly, so it includes the backups and audits of a grid with no faults.

| Scenario | Churn an hour | Rework | Lowest and highest seed | Target | `repeated_work` |
|---|---|---|---|---|---|
| `campus` | 5% | 0.1% ± 0.1 | -0.5%, 0.8% | 1% | 1.1% ± 0.1 |
| `campus-churn` | 100% | 0.4% ± 0.1 | -0.1%, 2.0% | 5% | 1.4% ± 0.2 |

### Random faults

`./quarry lab sim chaos --seed S --seeds N` draws a grid of 8 to 200 peers and faults of every kind from each seed. It
heals the grid, and then checks what the clients saw. **No seed fails.** 1,000 seeds take about 3 minutes on 12 cores.
All figures in this section are from `1b11950`.

| First seed | Seeds | Jobs | Faults | Lies | Failures |
|---|---|---|---|---|---|
| 450000 | 10,000 | 39,917 | 291,125 | 33,821 | 0 |

`StormTest` aims two faults a second at keepers alone, and demands that one retry saves every signed job. In `LongStormTest`
the faults outlast the retention. Each passes 1,000 seeds:

```sh
scripts/mvn test -pl sim -am -Dtest='*StormTest' -Dstorm.first=451000 -Dstorm.seeds=1000 -Dsurefire.failIfNoSpecifiedTests=false
```

[The audit](../docs/guarantees.md) ran for eight minutes, as ten real peers on five 4-core virtual machines with no liars.
Jobs with 4 s steps ran beside small ones.

| | |
|---|---|
| Processes | every worker killed; two peers killed, and two paused |
| Disks | two old, two empty, all full; three times, a job's gateway and another peer destroyed |
| Power | cut for two peers, and then for all, with the loss of unsynced writes |
| Network | a 4/6 split, a one-way split, 5% loss |
| Submissions | 1,651: 1,372 saved, 274 busy, and 5 whose client lost power, of which one had been saved. The slowest answer took 9.3 s |
| Ends | all 1,373 right, and none changed |

### Drills on real processes

`./quarry lab run SCENARIO --peers N --tasks wait --seed S`, from seed 1 upwards, on commits from `71aa5a4` to `71b130d`.
[The lab](../docs/lab.md) describes each scenario. Tasks wait instead of computing; sockets, signatures and disks are real.
Up to eight fleets shared six busy AMD EPYC cores. No honest peer was shunned.

| Scenario | Peers | Runs | Case | Result | Target |
|---|---|---|---|---|---|
| `every-pair` | 10 | 2, both of seed 1 | in each, 45 pairs go just after the saving, 45 in mid-run and 28 in the decision | the longest stall is 5.1 s. Jobs of 3 s took 5.2, 6.6 and 3.3 s at the median, and 12.0 s at worst | work resumes in 10 s |
| `pairs` | 14 | 3 | all 8 first keepers go, two every 20 s | none of them is left at the decision; the longest stall is 1.0 s | 10 s |
| `wide-join` | 100 | 1 | the holder of 10,125 children and its lender go, at 95% | 5 of 9,622 finished children run again | 2% |
| `orphans --duration 2m` | 16 | 3 | the two shallowest hosts die, three times | `rework` 0.4 to 0.7%; 1.7% in one run of 40 s | 5% |
| `stragglers` | 20 | 3 | one peer is 20 times slower; jobs of 19 s | 1.01 to 1.30 times the usual time | 1.5 |
| `stragglers` | 20 | 3 | one peer takes work and never finishes | 1.00 to 1.13 times | 1.5 |
| `stragglers --duration 2s` | 20 | 1 | the same, with jobs of 3 s | slow peer: at most 1.27 times. Hoarder: **7.0 and 7.7 times** in two jobs of three | 1.5 |
| `sleepers` | 20 | 1 | 8 peers sleep for ten minutes, and 24 of 28 jobs end meanwhile | all 8 wake holding an ended job, give the same results as the others, and have freed those jobs after 73 s | |
| `partition` | 20 | 3 | a campus is cut off for 20 s, with submissions on both sides | all 135 jobs end; 53 submissions are told busy; all are answered within 3.8 s | 10 s |
| `overload` | 12 | 1 | three times the grid's capacity, as 124 jobs | all are saved, within 2.4 s, and end | 10 s |
| `retention` | 12 | 2 | a result's 8 holders go in pairs | 8 copies again within 4.0 s; every peer gives the result | |
| `retention` | 12 | 2 | its retention of 120 s ends | off every disk 1.9 s later, or 116 s under churn; 4 replays of 4 are refused | |

- **A hoarder that is a job's first keeper holds it up for 15 s**, until the second keeper
  [backs the root up](../docs/protocol/loans.md). That misses the target for a job of under 30 s.
- Three jobs that began before the sleep ended only after the waking. A job waits while four of its eight keepers are away.
- `overload` has too few jobs to be told busy. [The audit](#random-faults) goes past that point.

### An hour on real processes

`./quarry lab run campus --peers 12 --tasks compute --duration 1h` at `ecd8785`, on 12 cores of a 32-core AMD EPYC virtual
machine whose other cores were busy. Tasks took up to 30 s, with one liar and 13 faults. The last job ended after 72 minutes.

| | |
|---|---|
| Jobs | 288, all right |
| Goodput | 0.449 |
| Rework, as [the lab](../docs/lab.md) counts it | 1.0%, against a target of 1%: 0.2% from peers that were killed or paused, and 0.8% of no known cause |
| Worst wait for work | 0.38 s |
| `slowdown` of jobs of 10 s or more | 2.4 at the median, 8.3 at p99 |
| `slowdown` of smaller jobs | 1.5 at the median, 15 at p99 |
| The busiest peer's messages in one second | **4,645**, against a target of 2,000 |

Memory and sockets stay level, and the disk holds the ended jobs for their retention. A cell is the most of any one peer, read
every two minutes. Memory is a peer's plus its worker's, so it counts their shared files twice.

| Minutes | Resident, MB | Disk, MB | Sockets |
|---|---|---|---|
| 0 to 15 | 286 | 4 | 15 |
| 15 to 30 | 292 | 5 | 18 |
| 30 to 45 | 279 | 5 | 17 |
| 45 to 60 | 284 | 5 | 16 |
| 60 to 72 | 369 once, and otherwise 288 | 6 | 15 |

## Scale

Figures for large grids: first on real processes, then simulated. All are at f = 1 and seed 1 unless a row says
otherwise. `wrong`, `lost` and `changed` were 0 in every run. The [lab](../docs/lab.md) defines the keys.
`scripts/plot_scale.py`, in that release, draws the plots from this page's tables.

The real runs used 32 virtual machines, each with 8 AMD EPYC cores and 32 GB, in four sites. Round trips between sites
were set to 20, 30, 40, 50, 70 and 80 ms. The machines' traffic went through tunnels that use their cores, speeds vary
from run to run, and processors may differ by a factor of 2 between machines. The runs are of commit 8e819c0, but for the job
of 50 million tasks, which is from between 02dd112 and f0fe5bd.

### 1,000 processes

Each machine ran 31 or 32 one-slot peers. **Tasks wait instead of computing**; sockets, TLS, signatures and disks are real.

```sh
./quarry lab share SCENARIO --peers 1000 --tasks wait ...   # on each machine, then lab merge
./quarry lab predict SCENARIO --peers 1000 --machines 32 --round-trips-ms 20,30,40,50,70,80
```

Waits are `wait_for_work_s`, and messages are the busiest peer's in one second. A row of three seeds gives medians.

| Scenario | Run | Seeds | Seconds | Goodput | Wait, p50 | Wait, p99 | Wait, worst | Messages/s |
|---|---|---|---|---|---|---|---|---|
| `campus` | real | 1 | 77.2 | 0.389 | 0.142 | 0.47 | 0.78 | 1,439 |
| `campus` | simulated | 3 | 72.9 | 0.412 | 0.114 | 0.42 | 0.74 | 1,427 |
| `orphans` | real | 3 | 45.8 | 0.396 | 0.206 | 0.96 | 1.78 (1.63 to 2.30) | 1,109 |
| `orphans` | simulated | 3 | 46.1 | 0.395 | 0.177 | 0.87 | 1.37 (1.09 to 1.56) | 992 |
| `storm` | real | 1 | 21.3 | 0.009 | 0.044 | 0.24 | 0.28 | 377 |
| `storm` | simulated | 3 | 21.7 | 0.009 | 0.035 | 0.14 | 0.18 (0.11 to 0.27) | 356 |
| `needle` | real | 1 | 63.6 | 0.314 | 0.112 | 0.93 | 1.32 | 437 |
| `needle` | simulated | 3 | 62.2 | 0.321 | 0.202 | 1.01 | 1.25 | 450 |
| `burst` | real | 3 | 22.1 | 0.408 | 0.146 | 0.75 | 1.05 (0.85 to 1.12) | 1,194 |
| `burst` | simulated | 3 | 22.8 | 0.394 | 0.138 | 0.69 | 0.94 (0.90 to 1.09) | 1,106 |

![Worst waits, real and simulated](release-0.1.0-plots/waits.svg)

- `campus` has 200 jobs, 20 liars and 16 faults: crashes, departures, pauses, roaming, lag and an old disk. Its goodput is
  0.47 before the tail. One job ended 9 s after the other 199.
- `orphans` kills 64 peers three times. **One run of three misses the 2 s target.** Just after a round of deaths, one peer
  held 65 ready tasks and for two seconds drew only about a dozen thieves a second. A restarted peer got work after 0.4 to 0.5 s
  at the median, and waited 1.78 s at worst.
- `storm` keeps 99% of the grid idle by design, so its goodput says nothing.
- `needle` takes three rounds of its 20 s steps, where running and checking them needs two.
- No victim got over 68 requests in a second, against a target of 100.

The simulator is within 6% on time and goodput, 11% on messages, and 20% on ten of the fifteen waits. It **misses 20%** on
the others: it is 23% short on the worst wait in `orphans`, 22% to 42% short in `storm`, and 81% long on the median in
`needle`. It has no cold JVMs, and no pauses from shared cores.

### Real computation

`campus --duration 90s` with the examples computing, one peer for each core, and no core to spare for the protocols. The
16-core grids span two sites, and the others four. "Before the tail" covers the first 95% of the work.

| Cores | Goodput | Before the tail | Seeds | Seconds | Wait, worst |
|---|---|---|---|---|---|
| 16 | 0.411 (0.405 to 0.430) | 0.417 (0.411 to 0.429) | 3 | 109 to 123 | 0.62 |
| 64 | 0.402 (0.399 to 0.406) | 0.412 (0.411 to 0.412) | 2 | 118 | 0.59 |
| 256 | 0.374 | 0.421 | 1 | 130 | 0.56 |

![Goodput by cores](release-0.1.0-plots/goodput.svg)

Goodput is level while the grid has work. Over a whole run it falls by 9% from 16 to 256 cores, because there the grid
ran out of work at about 115 s and its last job ended at 130 s. At every size the peers' own threads took 5% to 7% of the cores,
and their compilers 3% to 4%. One peer among 64 handled 2,098 messages in a second.

### One job of 50 million tasks

`tree --shape skewed --leaves 25000000 --leaf-ms 1 --tasks compute`, on 64 peers of 4 slots, with no faults or liars.

| | |
|---|---|
| Answer | that of the sequential run |
| Time | 255 s, or 196,000 tasks a second |
| Goodput | 0.42 |
| Steps | 997,602, each run 2.003 times |
| Worst wait for work | 0.21 s |
| Largest peer, with its worker | 242 MB resident at the start and 342 MB at the end; 1 MB of disk |

### An idle peer that knows 30,000 members

`scripts/bench-idle-peer` starts a real peer and its worker, and serves it a list of 30,000 with real signatures. The
other members refuse its dials, so it has one link and keeps looking for more. This is `71aa5a4` on a busy EPYC machine.

| The most | Peer | Worker | Together | Of that, private | Target |
|---|---|---|---|---|---|
| Resident memory, minutes 6 to 12 | 147 MB | 110 MB | 192 MB | 109 MB | 200 MB |
| In the five minutes after its first join | 159 MB | 109 MB | **203 MB** | 120 MB | |
| A minute after a restart | 145 MB | 109 MB | 188 MB | 105 MB | |
| CPU in any minute but the first | | | 0.7% of a core; 0.5% on average | | 1% |

The two share mapped files, mostly the class archive, and "together" counts each such page once.
A real peer's other links are not in the figure. Only a `--dedicated` peer keeps a worker ready: any other ends its worker
after five idle minutes. The first start and join take about 9 s of CPU and 10 MB of traffic. A restart reads the
list from disk, and takes about 3 s of CPU if little has changed.

### Simulated: finding work among 30,000

`quarry lab sim SCENARIO --peers 30000` runs the production search over plain tasks, without leases or checks, and with
a member list that every peer has from the start. The worst wait in seconds at `6ab5c14`, against a target of 2:

| Scenario | Undisturbed | 2% dead | Two boards dead | Two boards lying | Newcomers | Dead peers and lying boards | Requests/s | Messages/s |
|---|---|---|---|---|---|---|---|---|
| `storm` | 0.34 | 0.35 | 0.27 | 0.30 | 0.31 | 0.34 | 48 | 461 |
| `needle` | 0.76 | 0.68 | 1.01 | 0.83 | 1.07 | 1.19 | 2 | 246 |
| `burst` | 0.51 | 0.53 | 0.52 | 0.52 | 0.51 | 0.53 | 59 | 313 |
| `burst-scarce`, worst of seeds 1 to 3 | 1.12 | 1.27 | 1.15 | 1.21 | 1.02 | 1.24 | 76 | 862 |

The last columns are the busiest victim's and the busiest peer's, against targets of 100 and 2,000. The 99th percentile
is 0.13 s in `storm`, and under 1 s in `burst-scarce`. One job fills 90% of an idle grid's cores in 0.5 s.

### Simulated: 30,000 members

`AtScale` in the simulator's tests runs membership alone, with the arguments `30000 idle crash join churn campus` and
`30000 wake`, at `71aa5a4`. Bytes are in and out, with 80 a message for framing.

| Case | Lists are right after | Bytes/s, median | Bytes/s, p99 | Busiest peer's messages/s |
|---|---|---|---|---|
| no changes | | 648 | 920 | 19 |
| a silent death | 13.5 s | 734 | 1,222 | 41 |
| 5% churn an hour | | 1,839 | 2,885 | 366 |
| a campus drops out, over 120 s | 16.5 s | 19,728 | 34,237 | 266 |
| it returns | 14.5 s | 86,416 | 198,795 | 883 |
| 10,000 fall asleep in the same instant | 107 s; 78 s for 99% | 92,797 | 157,205 | 519 |
| they wake over ten minutes | 7 s after the last | 10,746 | 22,812 | 295 |

Nobody who stayed awake and connected was taken for dead while the sleepers woke or the campus returned. A newcomer has the
list after 1.5 s, not counting its signature checks. It opens about 240 links for that, which close after ten quiet seconds.

`quarry lab sim idle --peers 30000` runs whole peers with no job and 5% churn an hour, and measures 120 s, at `6ab5c14`:

| | Median | p99 | Most | Target |
|---|---|---|---|---|
| KB/s | 1.9 | 3.8 | 4.99 | 5 |
| Links at the end | 9 | 47 | 59 | 64 |

There is no margin, and this is one seed. The busiest peers hold a board, and also send newcomers portions of the list.
Newcomers themselves are left out.

### Simulated: fair shares

One researcher fills the grid with 100 jobs. The others then submit a large job each, and newcomers submit jobs that
need 10 s at a fair share. Tasks last from 50 ms to 30 s. `flood` runs whole peers; `flood-search` runs the search alone
over plain tasks, with no checks. Shares are over an equal share.

| Scenario | Peers | Researchers | Others' shares | Flooder's | New job starts, worst | `slowdown`, median and worst |
|---|---|---|---|---|---|---|
| `flood-search` | 30,000 | 200 | 0.83 to 1.10 | 5.9 | 0.84 s | 1.9, 2.3 |
| `flood` | 1,000 | 20 | 0.85 to 1.13 | 0.9 | 0.75 s | 3.4, 4.5 |
| `flood` | 100 | 5 | 0.86 to 1.09 | 1.0 | 0.66 s | 2.7, 3.5 |
| `flood`, seeds 1 to 5 | 16 | 5 | 0.88 to 1.12 | 0.9 to 1.2 | 0.51 s | 2.3 to 2.5, 3.8 |
| the same at f = 0 | 16 | 5 | 0.85 to 1.16 | 0.9 to 1.1 | 0.51 s | 1.2 to 1.4, 2.1 |
| Target | | | 0.8 to 1.2 | | 2 s | p99 of 3 |

**At f = 1 `slowdown` misses its target.** Checks come out of the researcher's share, so it starts at 2, and a new job
claims busy cores one by one. [Paying it back](fair-shares.md#a-census-with-a-memory) did not cure that.
With only about 20 machines to a share (4,000 peers, 200 researchers), shares spread from 0.71 to 1.32.
That figure and the row for 1,000 peers are of `3d85ee2`, the row for 100 is of `a51c4d0`, and the others are of `6ab5c14`.

### Simulated: goodput

[`quarry lab sim campus --peers N`](../docs/simulator.md) runs whole peers, with liars and churn. It keeps 200 jobs open for 70 s,
their sizes in step with the grid, and then lets them finish. Each row is one run at `a51c4d0`. Traffic is that of honest
peers over the full grid's 40 s, as the median and the most.

| Peers | Seed | While full | Whole run | Seconds | `slowdown`, median | Messages/s | KB/s | Links |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 1 | 0.492 | 0.130 | 524 | 2.5 | 87; 325 | 109; 278 | 104; 203 |
| 1,000 | 2 | 0.481 | 0.252 | 248 | 2.4 | 87; 339 | 105; 314 | 107; 198 |
| 1,000 | 3 | 0.493 | 0.299 | 242 | 2.5 | 84; 327 | 106; 323 | 102; 205 |
| 4,000 | 1 | 0.475 | 0.197 | 259 | 2.5 | 86; 514 | 103; 419 | 102; 256 |
| 10,000 | 1 | 0.493 | 0.198 | 281 | 2.7 | 90; 802 | 98; 769 | 95; 668 |
| 30,000 | 1 | 0.489 | 0.196 | 278 | 3.2 | 114; 1,253 | 107; 688 | 90; 1,385 |

![Simulated goodput by peers](release-0.1.0-plots/goodput-simulated.svg)

The target is that 30,000 peers reach 0.95 of the goodput of 1,000, here the median of its three seeds. The largest run
took 25 minutes on 7 EPYC cores, with a heap of 22 GB.

- **While full** (`goodput_while_full`, the load's last 40 s) the ratio is 0.99. This is the steady state of a grid that
  always has work. It counts first runs, whose checks may come later, and 0.5 is its limit in the long run.
- **Over the whole run** (`goodput`) the ratio is 0.78, which **misses the target**. The grid is nearly idle for about
  half of each run, so this mostly measures when the last job ends. Fewer jobs end and are replaced within the 70 s on a
  larger grid, so it also has less work to set against that tail.
- **In the first row** a liar held one job up for five minutes, by [giving its subtree back a level at a time](#up-to-f-liars).

The median peer's load is level, but for news of members and proofs of lies, which everyone hears. The busiest honest
peer's still grows with the grid; at 10,000 those peers hold high boards, or are named by a lying one. The busiest single second of any
peer, liars included, had 1,607 to 3,904 messages, and **2,530 at 30,000**, against a target of 2,000. The model has no cap on sockets.

### Simulated: 50 million tasks

`quarry lab sim huge --peers N` runs one job 40 levels deep with 2 ms leaves, 100% churn an hour and 2% liars. Both runs
gave the right answer in 2.7 million steps. Series are taken as each fifth of the work is done, and 11 s after the end.

| Peers | Seconds | Heap for each peer, KB | Stored as a home, median KB | The same, most | Largest snapshot, KB |
|---|---|---|---|---|---|
| 100 | 198 | 2,150, 2,150, 2,300, 2,490; 1,030 | 1,424, 1,549, 1,618, 1,703; 104 | 5,994 | 840 |
| 30,000 | 9.6 | 73, 106, 135, 162; 89 | 0 | 153 | 273 |

The runs are of `5ca489f`, and the heap includes the simulator's own count of runs. A peer holds no state for each finished
task, and a home [frees a task's snapshots](../docs/protocol/loans.md) when the task is certified. The median home still gains
20% in this run, as older tasks leave earlier holders' snapshots for longer. On 20 peers, where the job lasts 870 s, the
mean home goes up and down between 1.6 and 3.2 MB. On 30,000 peers the job is too short to reach a steady state.

## Trust

### What checking costs

These figures are from `quarry lab run SCENARIO --seed S`, with 16 real peers of one slot on 16 AMD EPYC cores. Those of
`2dde590` are from two machines of 8, through [`lab share`](../docs/lab.md). A run lasts 73 to 167 s and
has one liar, four slow peers and nine faults. Tasks take about 50 ms, or 34 ms in `solution`. No result was wrong, lost or
changed.

| Scenario | Commit | f | Figure | Aim | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|---|---|---|
| `black-box` | `2dde590` | 1 | `goodput` | 0.45 | 0.466 | 0.426 | 0.458 |
| `black-box` | `2dde590` | 0 | `goodput` | 0.90 | 0.923 | 0.835 | 0.871 |
| `witness` | `ecd8785` | 1 | `goodput` | 0.88 | 0.73 | 0.72 | 0.82 |
| `game` | `2dde590` | 1 | `checks_over_proof_tree` | 1.2 at most | 1.25 | 1.13 | 1.20 |
| `solution` | `2dde590` | 1 | `check_cost` | 0.05 at most | 0.093 | 0.007 | 0.006 |
| `chain` | `71b130d` | 1 | `seconds`, over those at f = 0 | 1.25 at most | 1.06 | 0.97 | 0.88 |

The machines had other tenants, who took their cores at times. In seeds 1 and 3 of `witness` they took 7% and 9%, but also
slowed the plain Java that it is measured against, by about 11% and 26%, so those two figures flatter. So does seed 3 of
`chain`, whose run at f = 0 did a tenth of its work again.

- **The liar matters.** That of seed 2 is shunned at once, except in `game`. Those of seeds 1 and 3 cannot be proven,
  and their cores do useful work that `goodput` does not count as offered, which adds up to 7%. Seed 1's falsifies
  snapshots, which makes peers repeat work and check more of a search. In `game` it guesses instead.
- **`witness` misses by far, but not through checking**, which is under 1% of first runs. In seed 2, first runs had 0.88 of
  the cores, and took 18% more CPU time than plain Java on one thread of an idle machine. Metering explains 2 to 8 of those
  18. The rest is probably virtual cores that share a divider: [plain Java slows too](waking-the-peer.md#why-factor-is-slow-on-a-full-machine)
  when they are all busy.
- **A black box** has a `check_cost` of 1.01 at f = 1, and of 0.022 to 0.027 at f = 0. Most of the other loss is the
  peers' own threads.

The rest of this page is from [the simulator](../docs/simulator.md), unless a line or a heading says otherwise.

### Up to f liars

`quarry lab sim bloc --collusion F --seeds 1000`, and the same for `liars`, at `b8563be`. Each seed has 100 peers and four
jobs of some 500 leaves, and lies are told in each.

| Liars | f | Lies told | Wrong | Unfinished | Honest peers shunned | Slowest job of a seed: median, worst |
|---|---|---|---|---|---|---|
| a bloc of exactly f owners | 1 | 320,208 | 0 | 0 | 0 | 13 s, 118 s |
| a bloc of exactly f owners | 2 | 653,371 | 0 | 0 | 0 | 15 s, 356 s |
| a bloc of exactly f owners | 3 | 1,051,835 | 0 | 0 | 0 | 18 s, 435 s |
| 2% of the peers, each on its own | 1 | 199,714 | 0 | 0 | 0 | 13 s, 69 s |
| 2% of the peers, each on its own | 2 | 293,942 | 0 | 0 | 0 | 15 s, 82 s |
| 2% of the peers, each on its own | 3 | 256,514 | 0 | 0 | 0 | 17 s, 100 s |

A proof reaches the last of 100 peers 0.26 s after it is made, and 1.2 s at worst. On 11 real peers of one machine it took
0.03 s. `quarry lies` shows the proofs, and `quarry lift` ends a shunning. Until a week after an owner's last lie, anyone
who kept a proof of another of them can have that owner shunned again.

Liars can still delay a job, and not every lie can be proven. With one such liar among 16 peers:

| The liar | Job | Without it | With it |
|---|---|---|---|
| hints "true" at once for every task | a game | 21 s | 30 s |
| does the work, and then hints "true" | a game | 21 s | 37 s |
| hints at once for every task | 800 rounds | 65 s | 88 s |
| lends tasks that no job needs | a tree | 27 s | 34 s |
| names every peer a [suspect](../docs/protocol/facts.md) | a larger tree | 54 s | 76 s |
| the same | a game | 21 s | 64 s |
| the same | 800 rounds of eight tasks | 155 s | 526 s |

Needless tasks cause five of the six worst times in the sweeps. They get only cores that ask for work, but they count against the
researcher whose job they name, and nothing names the liar. A member who takes every loan and returns nothing can hold up
each round of a long chain until a backup is due. One who hands a subtree over, but keeps its children each time and never has
them certified, costs a [patience](../docs/protocol/loans.md) for each level: 85 s with steps of 28 s, and so up to an hour at
depth 40. `quarry revoke` ends any of these.

### Liars as real processes

Each kind of liar ran once at each f, with seed 1, among 24 to 36 of `campus`'s jobs. The one that is wrong once in 10,000
needs a long run, and had only f = 1. Tasks waited instead of computing, and
several fleets shared six AMD EPYC cores. The code was `71aa5a4` at f = 1, and `98f598e` at f = 2 and 3.

```sh
./quarry lab run liars --peers 12 --tasks wait --lie KIND                # one liar, a hoarder and a slow peer
./quarry lab run bloc --peers 14 --tasks wait --lie KIND --collusion 2   # f owners who plot; 18 peers at f = 3
./quarry lab run black-box --peers 12 --tasks wait --lie almost_never_wrong --duration 20m
```

**In all 70 runs, none of 2,028 jobs was wrong, lost or changed, and no honest peer was shunned.** "Yes" means that every
honest peer shunned every liar; the last did so at most 3.6 s after the first.

| Kind | Lies, f = 1 | Shunned | Lies, f = 2 | Shunned | Lies, f = 3 | Shunned | Seconds for all jobs, by f |
|---|---|---|---|---|---|---|---|
| `always_wrong` | 35 | yes | 40 | yes | 64 | yes | 34, 36, 40 |
| `rarely_wrong` | 1 | yes | 3 | yes | 4 | yes | 31, 34, 39 |
| `almost_never_wrong` | 1 | yes | | | | | |
| `turncoat` | 29 | yes | 33 | yes | 95 | yes | 32, 31, 36 |
| `guesses` | 22 | yes | 39 | yes | 68 | yes | 33, 30, 33 |
| `false_spawns` | 3 | yes | 7 | yes | 26 | yes | 32, 30, 38 |
| `false_joins` | 1 | yes | 18 | yes | 26 | yes | 33, 31, 35 |
| `false_true` | 3 | no | 13 | yes | 9 | 2 of 3 | 29, 30, 31 |
| `false_failures` | 17 | yes | 29 | yes | 36 | yes | 39, 32, 31 |
| `false_accusations` | 11 | yes | 15 | yes | 24 | yes | 37, 30, 34 |
| `spoilt_checks` | 897 | no | 1,285 | no | 1,804 | no | 32, 27, 30 |
| `invented_results` | 104 | no | 175 | no | 459 | no | 55, 29, 32 |
| `forged_certificates` | 81 | no | 198 | no | 471 | no | 31, 31, 35 |
| `false_hints` | 113 | no | 284 | no | 610 | no | 36, 34, 31 |
| `false_progress` | 790 | no | 2,122 | no | 2,959 | no | 38, 65, 37 |
| `hijacked_loans` | 716 | no | 9,778 | no | 14,885 | no | 41, 121, 134 |
| `false_snapshots` | 15 | no | 98 | no | 112 | no | 33, 33, 30 |
| `false_keeper` | 794 | no | 2,748 | no | 6,662 | no | 32, 27, 37 |
| `false_board` | 1,602 | no | 31 | no | 46 | no | 29, 28, 32 |
| `false_gateway` | 25 | no | 18 | no | 22 | no | 31, 28, 29 |
| `false_deaths` | 59 | no | 207 | no | 1,206 | no | 29, 28, 32 |
| `endless_checks` | 66 | yes | 169 | yes | 493 | yes | 43, 48, 61 |
| `needless_loans` | 648 | no | 1,440 | no | 1,089 | no | 45, 49, 28 |
| `garbled_messages` | 664 | no | 1,466 | no | 2,809 | no | 32, 29, 35 |

Not every lie leaves a proof. A liar that stays can only delay: the blocs that hijacked loans made their runs four times as long.

| Other runs, on commits up to `71b130d` | Peers | Lies | Outcome |
|---|---|---|---|
| `gateways --tasks compute`: three lying gateways, asked first | 11 | 125 | 13 jobs by the Java client and 13 by the command, all right |
| `liars --one-owner`: five machines, with `--lie invented_results`, then `always_wrong` | 16 | 343, 86 | 64 jobs, all right; the owner is shunned in the second run |
| `agreeing --duration 60s`: two liars | 50 | 24 | 100 jobs, all right; both shunned |
| `agreeing --duration 20s`: two liars | 100 | 21 | 200 jobs, all right; both shunned. The fleet swamped its six cores, and **149 answers to submissions took 10 to 17 s** |
| `liars --collusion 0 --lie always_wrong` | 12 | 106 | 24 jobs, all right; shunned |
| `bloc-too-large`, the control, at f = 1, 2 and 3 | 12, 15, 19 | 71, 29, 314 | **wrong**: 4 of 72 jobs (three seeds), 2 of 30 and 8 of 38 |
| `mixed-jvms --tasks compute`: no liar | 8 | | the same bits from every JVM, and nobody shunned |

In `mixed-jvms` each of four kinds of worker ran at least three steps of each kind of job: values, a thrown exception, a
bad index, too deep a recursion, and tasks just within and just past the fuel limit. The flags include `-Xint`,
`-XX:-UseLibmIntrinsic`, stacks of 256 KB and 64 MB, Turkish and Arabic locales, and another time zone and encoding.
`quarry.lab.ShunningTest` has an operator read a real liar's proof and lift it.

### More than f liars

**A bloc that plots wins.** With f + 1 owners of 100 who share their keys, 33%, 41% and 45% of the jobs were wrong at
f = 1, 2 and 3 (`bloc-too-large`, 100 seeds each). They need only be lent one task that the answer rests on. A bloc as
large as the charter's panel, four by default, can also get any member shunned. Nothing but a larger f or panel helps.

**Liars who merely agree are mostly undone.** When 2% of 1,000 peers give the same wrong answers, none of 200 jobs was
wrong at f = 1 and no honest peer was shunned (`agreeing`: numbers and booleans, from the start and from mid-job; 41,829
lies). With the defences off, 7 of 16 numeric jobs were wrong, and the work was the same to 0.1%.

With 5% of 200 peers, none of 3,200 numeric jobs was wrong or had an honest peer shunned. If a share p of the owners
agree, a dispute convicts an honest peer with a chance of about p^5 in a grid of 64 or more, and p^3 in one of under 32.
At 15% of 100 peers that happened in 1 run of 300.

The defences undo a false certificate only if all its voters are caught before the job ends, and within 15 s plus five
steps. A bug that shows on few inputs is caught too slowly for that. Until they are shunned, L agreeing liars get about
L × p^f false certificates through. This table is arithmetic, for p = 2%:

| Peers | Liars | f = 1 | f = 2 | f = 3 |
|---|---|---|---|---|
| 1,000 | 20 | 0.4 | 0.008 | 0.0002 |
| 30,000 | 600 | 12 | 0.24 | 0.005 |

Those are totals over all jobs for one outbreak, and each can make one job wrong. On a large grid, use f = 2 for results
that matter.

### No collusion allowed for

At `--collusion 0` a result is audited, not certified. Every item that it rests on was shown to a second owner, who ran it
with a chance of 1.5 to 3%. A liar is caught after some dozens of lies, and all its work is then done again.

The table gives the share of wrong jobs with one liar among 20 peers, over 20 seeds a cell, for a job of 8,000 tasks of
50 ms, then one of 80,000 (`quarry.sim.scenarios.Audits`; `quarry lab sim audits` runs a cheat who is always wrong).

| The liar is wrong | A broken machine | A cheat, honest in checks | A cheat who guesses whole subtrees | A cheat who avoids witnesses |
|---|---|---|---|---|
| always | 0, 0 | 0, 0 | 20%, 25% | 0, 0 |
| once in 10 | 0, 0 | 15%, 0 | 5%, 0 | 0, 0 |
| once in 100 | 40%, 0 | 85%, 10% | 90%, 15% | 0, 0 |
| once in 1,000 | 35%, 75% | 40%, 75% | 55%, 90% | 0, 0 |

In the last row the liar told no lie in half of the small jobs, and the last kind seldom had a chance to lie in the last two
rows. Work is 1.02 times the sequential for the large job and 1.06 for the small one, since each new process has its first
batch checked in full.

Audits find faults that are frequent. A member who wants a wrong answer needs one lie, which gets through at least 97% of
the time, and a lying keeper can end such a job with any value.

## Finding work

- The [worst wait](#scale) among 30,000 simulated peers is 1.3 s. On 1,000 real processes, an earlier version once took
  2.3 s, just after 64 peers died.
- One peer feeds about 75 others a second, so the last of over 150 tasks that turn up there at once can wait longer.
