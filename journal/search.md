# Search that shares what it learns

**The problem.** Pure tasks share nothing. A travelling-salesman search of 28 s burnt over 1,000 CPU-seconds on a grid without ending,
and `Partitions 100 100` ran 128 million tasks for 5,000 distinct ones.

**The method.** Single runs on 16 one-slot peers, pinned to 16 cores of an otherwise idle 32-core AMD EPYC, after one warm-up job.
The plain programs are hand-written solvers with their own bounds and tables, timed with up to 15 of those cores busy.
Goodput is their time over 16 times the elapsed time.

## One result for a task and a cut

A checker must repeat a step, and its table differs from the host's. Counting calls no longer names a cut, so a cut is a path, and the
table is not asked about what lies on it. Entries carry the height of their proof, or a hit would hide the limit on depth.

For branch and bound there were three ways.

| Way | Cost | Verdict |
|---|---|---|
| explore on hints, then prove the whole tree under the final bound | two walks even at f = 0 | not built |
| the bound is part of each task | a better bound changes every task's ID | not built |
| a part gives any real leaf, provided that it gives the best of all if it holds that | one walk | chosen |

A checker may then prune with a better leaf than the host had. It must not dissent when it finds the cut wrong, since a checker that knew
more might have missed that leaf, and a liar could set two honest peers against each other. It gives no vote.

## Branch and bound

| `Tsp` | Plain | f = 0 | f = 1, checks at the end | f = 1, checks at once |
|---|---|---|---|---|
| `36 1` | 37 s | 4.9 s, 0.47 | 5.0 s, 0.46, checks +28% | 4.5 s, 0.51, +64% |
| `38 2` | 41 s | 4.5 s, 0.57 | 7.2 s, 0.36, +50% | 8.4 s, 0.31, +83% |
| `37 2` | 36 s | 3.4 s, 0.66 | 5.7 s, 0.39, +81% | 4.1 s, 0.55, +78% |

The aims were 0.75 and 0.40, on instances of a minute or more. These are shorter. At f = 0 the steps' CPU time fills 38% to 71% of the
cores, and the grid visits 0.9 to 1.9 times the nodes of one thread. The example's spanning tree has no branches in its inner loop, and a node
costs 0.6 us against the plain program's 0.7 to 0.95, so part of the goodput is the example's. Checks at the end cost less CPU when the best tour
comes late, and were kept for that. Elapsed times do not tell the two apart. For checks at once, make the `CHECK` in `Bounding` a `THEN`.

## Games: a miss

One thread, `Score 6 6 3`, CPU time with start-up on a busy machine. The two batches ran minutes apart.

| Table | Visits | First batch | Second batch |
|---|---|---|---|
| the plain program, 27 million nodes | | 9.9 s | |
| one large table | 46 million | 15.8 s | 20.1 s |
| the same on huge pages | 46 million | 11.8 s | |
| a small table in front, the large one from 32 visits on | 52 million | 12.1 s | |
| that from 48 on, and a look at all moves before any is searched | 44 million | | 14.0 s |

With one table, 69% of the samples were in its lookup. The last two rows were kept together. Huge pages would raise every idle worker's memory.

`Score 7 6 444` takes the plain program 74 s, for 406 million nodes, or about 700 million visits. The aims were 0.55 and 0.33.

| Younger moves | An eager step ends after | f = 0 | f = 1 |
|---|---|---|---|
| go to idle cores | 10 ms | over 56 s | over 56 s |
| wait for the eldest | 10 ms | over 47 s | over 47 s |
| wait for three elders where a refutation is expected | 10 ms | over 47 s | over 47 s |
| the same (kept) | 50 ms | 44.5 s, 0.10 | over 50 s |
| the same | 200 ms | 45.7 s, 0.10 | over 50 s |

So a game gains little from a grid, and at f = 1 no more than hand-split boolean probes did. The grid makes 2.1 billion visits, three times one
thread's, since a position that two peers reach is searched by both. Waiting for elders halved the cancelled work, from about 95 s to 47 s, and
changed little else, so speculation was the wrong guess. Steps account for only 415 of 740 CPU-seconds, and the rest is not explained. Status also showed
single checks that had waited 6 to 38 s, even at f = 0. A likely cause is a step that found large subtrees in its table, which its checker must search on one core.
Next to try: sending a position to a peer that is chosen by its hash, and ending a step once it has borrowed a second's work from its table.

## Shared tasks: only within a worker

| Job | Plain | f = 0 | f = 1 |
|---|---|---|---|
| `Perft 15` | 73 s | 11.5 s, 0.40 | 16.4 s, 0.28 |
| `Partitions 300 300`, on 8 peers of a busy machine | | | 0.7 s |

The aims for `Perft` were 0.6 and 0.33. The example counts its last three moves without the table, and its last without a call. At f = 1 its checks took 139 s against 84 s
of first runs, because a checker lacks its host's table. Splitting after a tenth of the work gave 17.4 s against 14.6 s at f = 0, in an earlier pair of runs.

Equal tasks on different peers do not meet. That needs an ID without the depth, and then a cycle is a deadlock across peers and no longer a failure at the limit on depth.
Nobody has designed a certificate for such a failure. A graph of 31 shared tasks of about 100 ms, each needing
three others, made 914 calls in place of 60 on 8 peers at f = 0. That is 15 runs of each against an aim of 1.2, since a task that was cut is never kept.

## What went wrong

- Problems are frozen with the guards of constant tables, which the sandbox leaves out of jobs that have none. A test of a plain array store found that.
- The memory first belonged to the loaded program, which outlives its job. A second run of `Tsp 36 1` began with the best tour and seemed to need a third of
  the nodes, and each idle program kept its table. Now a memory belongs to a job, and all jobs share one table's room.
- A check was told from a host's step by having a bound on fuel below the largest. A liar could name the largest.
- Failed probes were first remembered for one step only, and a test with cyclic games did not end.

Not measured: a form in which the author owns the table, more than 16 cores, and several sites.
