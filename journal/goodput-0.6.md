# The budget of `real` in 0.6.0

**The problem.** `real` on 16 cores had a goodput of 0.34 to 0.36, where 0.4.0 has 0.38 to 0.43 and the target is 0.47.
`benchmarks/budget.py` now gives [the budget](scoreboard.md#what-real-still-loses-against-040) of any run of the lab.

## Before

One run of each on the seed 24010, side by side on the halves of 32 AMD EPYC cores. Core-seconds:

| | 0.4.0 | Before the changes below |
|---|---|---|
| The plain programs | 706 | 707 |
| First runs and checks | 1,273 | 1,329 |
| Repeated and abandoned steps | 119 | 145 |
| Peers' own threads | 151 | 193 |
| Peers' other threads, compilers and collectors | 79 | 100 |
| Workers' compilers | 72 | 104 |
| Workers' starts, loading and collectors, and rewriters | 11 | 69 |
| Goodput | 0.411 | 0.363 |

Idle cores cost little here. Slow, dead and lying peers offer less than the machine has, so the denominator is nearly the CPU time used.
**No item is large.** A worker costs 1.3 to 1.6 core-seconds in all, of which its start is a quarter. The rest is compiling, and the engine's slow first steps. That run started 131.

## What each change gains

Runs on 8 cores shared the machine with other work, which moved the steps' CPU time by a tenth. So each change has a measure of its own.

| Change | Measure | Before | After |
|---|---|---|---|
| A cold peer grants a claim only for a debt that grows with the number of warm peers | `lab predict real` on six fresh seeds: starts; goodput; median slowdown | 152; 0.352; 4.0 | 128; 0.365; 4.0 |
| | Eight endless jobs on 16 simulated peers, on the seeds that chose the rule: starts in 76 s; the poorest job over its share in the last 30 | 78 to 88; 0.67 to 0.82 | 50 to 58; 0.72 to 0.81 |
| Loops are optimised ten times later and compiled six times sooner, and `BigInteger` is compiled in parts | Eight programs, each in a new JVM, means of four: CPU seconds | 27.0 | 25.6 |
| A peer does not fork | Its memory in huge pages, under load | 2 to 6 MB | 29 to 31 MB |
| | A message's cost with and without huge pages, in three pairs of grids at once | 0.49 to 0.53 ms | 0.44 to 0.46 ms |
| The end of an event asks less of the workers; a worker skips the JDK's combinators | not timed apart. The profiles put them at 4% of a peer's thread, and 15 ms of a start | | |

**Claims.** A researcher who was short of one core claimed from strangers until the debt passed a fixed mark. Then five of them granted at once, each started a worker, and each ended one that another researcher needed.
The researcher had four or five warm peers all along. One seed of the six had a lower goodput after the change, by 0.006.
My first rule counted warm peers always. The first researcher, who is warm everywhere, then kept a third more than before, and the last got 25 core-seconds of a share of 64. So a peer that serves a far richer researcher does not count them.

**Forks.** 0.4.0 made peers fork, so that [a patched JDK](bugs/public-reports.md) still starts workers. A fork splits every huge page that the parent writes to meanwhile, and since 0.5.0 a peer forks for each researcher.
A release's own runtime is never patched, so only the portable archive and a checkout still fork. The lab's peers run as a release's do. `vfork` would serve all, but the JDK has deprecated it, and says so at every start.

## Together

**They are not shown to beat 0.4.0.** Two pairs ran side by side on a disturbed machine, and a limit of 300 s cut off three of the four runs.
On the seed 30377, 0.4.0 ended after 146 s with a goodput of 0.33, while `203ff2b9` had ended 44 of 50 jobs after 159 s. On 30378 neither ended in time.
The scoreboard's crowds, once each at `15af96e4`: 65 s and 562 MB for 200 researchers, 42 s for one, and 0.61 s for the median small job of 30.

## What gained nothing

| Tried | Result |
|---|---|
| Ordinary classes for a peer's 2,393 capturing lambdas (`d50e5d38`, taken out by the next commit) | Making lambdas is 8% of the thread's profile, yet a message took 0.74 ms against 0.73 |
| Optimising every method of a worker four times later | It halved that compiler's time in `real-calm`, but `Score`, `Fib` and a tree of empty tasks each lost 0.4 to 0.5 s in a new JVM |
| `-Xbatch`, so that no step runs slow code beside its own compilation | 23.2 CPU seconds against 22.7 |
| The quick compiler at its usual thresholds, in workers | It took 20 s against 11, and the steps showed no gain |
| Peers that inline 35 bytes, or compile five times later | The first took 8 s more to compile. Neither showed a gain beyond the noise |
| Five workers on a peer; no cold peers in a job's circle | Simulated goodputs of 0.364 and 0.369, against 0.365 |
| No pushes to cold peers | No fewer starts on three seeds |

I expected one large item in the peers or the workers. Both profiles are flat.

## Why the median job is slowed six times

A fluid model gave one seed's jobs to an ideal scheduler, with fair shares and the least served job first. Its median slowdown is 6.8 at a goodput of 0.25, 3.8 at 0.37 and 2.4 at 0.45.
The real run had 6.9, and in its first half minute, when all jobs arrive, steps had only four or five of the eight cores. New peers and workers compile just then. So the slowdown is mostly that early overhead, and not the order.

Serving jobs in order of arrival within levels of service gave 4.4 to 6.0 against 5.6, depending on where a level ends beside the scenario's small jobs. That would only fit the scenario, so it was not built.
Knowing each job's size would give 1.5 at 0.37.

## The game's lost fifth

It did not show in a few runs on a busy machine, before games had teams. `Score 7 5` on eight peers took 10.4 s in one undisturbed run of 0.5.0, and 7.6 to 11.2 s in four runs since.
In one new JVM, `Score 6 5` takes 3.3 s with the later quick compiler and 3.6 s with the early one, so that suspect is cleared. The wait before a job spreads was not measured apart.

## What is left

- A fault hands over every open job of the lost keeper, at about 280 stands each. Keepers' messages are three in ten.
- Repeated steps are 6% of the cores. Even with no fault, loans that only wait for their turn are handed over some 50 times in a run, and their uncertified steps run again.
- A peer compiles for 2 s, mostly in the first half minute of load. Profiles in an ahead-of-time cache could move that to its start. That was not tried, since it needs a third archive and more memory.
