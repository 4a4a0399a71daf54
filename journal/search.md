# Search that shares what it learns

**The problem.** Pure tasks share nothing. A travelling-salesman search of 28 s burnt over 1,000 CPU-seconds on a grid without ending,
and `Partitions 100 100` ran 128 million tasks for 5,000 distinct ones.

**The method.** Single runs on 16 one-slot peers, pinned to 16 cores of an otherwise idle 32-core AMD EPYC, after one warm-up job.
The plain programs are model-written solvers with their own bounds and tables, timed with up to 15 of those cores busy.
Goodput is their time over 16 times the elapsed time. Figures marked *busy* are single runs on 8 peers while other work kept the load at 50 to 170 on 24 cores,
with workers at normal priority. Only their counts and CPU times mean anything, and those leave out idle cores. Nothing after the first version has been timed on idle cores.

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

Two steps in three took under 3 ms, since most later branches are pruned at once. A host now walks each for a millisecond or two before it gives it a task. *Busy*, `Tsp 32 1` and `37 2`:

| An eager step ends after | Branches are | Steps | Of under 5,000 visits |
|---|---|---|---|
| 2 ms | visited once | 2,708 | 1,689 |
| 20 ms | visited once | 2,332 | 1,031 |
| 8 ms | walked | 1,891 | 799 |
| 20 ms | walked | 1,628 | 591 |

10 ms with the walk was kept. CPU time did not tell them apart. On `Tsp 36 1`, whose first tour is poor, checks cost 36% of first runs, and on `Workshop 15 8 3` 25%.

`Workshop`, a flow shop whose nodes hold two arrays, took 34 s on one thread against its plain program's 4, since each node was encoded and decoded. Copying
such nodes field by field made that 13 s. Half of what is left is the example's own short loops under the meter.

## Games: still a miss

[A later entry](games.md) splits the surplus into speculation, cold tables and checks.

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

That was the first version. It made three times one thread's visits, and single checks waited up to 38 s.

### Where the time went

- **The checks only seemed long.** A host claimed four times the fuel of its whole table, so that any checker could finish. Peers turn fuel into an expected time, so after ten seconds
  each step passed for seconds of work, and that set the bids, the patience and the throttle. A host now claims its own fuel, and such a check may pass it by a fixed amount.
  This was found by reading, and not isolated. Since then the longest check of `Score 7 6 444` has had 1.8 million visits, a third of a second.
- **A checker searched again.** With the refuting moves of positions of 500 visits or more, checks take 9% of the first runs' CPU time on `Score 7 6 444`, for 8 MB of advice.
- **A lookup missed the page table.** One thread, `Score 6 6 -`, side by side and *busy*: 33 s before, 24 s with the table on huge pages and prints that box nothing, and 22 s for the plain program.
  No gain came from fetching all the moves' entries at once (24 s against 22), from a small table of 64 KB or 1 MB, or from a larger share in the large one (34 s, for 15% fewer visits).
- **Peers search the same positions.** This is what is left. *Busy*, f = 1, `Score 7 6 444`: 1.7 billion visits, 278 s of first runs (55 s cancelled), 25 s of checks, 38 s more in the workers and 41 s in the
  peers. The plain program needs about 90 s there, so goodput is at most 0.24. In the long probe 7.5 of 8 cores were at work.

### Would sharing the table pay?

A model in plain Java ran 16 searchers in lockstep, each with its own table, on `7 6 444`. It counts millions of nodes: 406 for the plain program, and 233 for one searcher of the model's.

| Entries of 2,000 nodes or more are | A thief takes | Elders | Nodes | Idle | Sum |
|---|---|---|---|---|---|
| not shared | a random peer's shallowest move | 3 | 1,522 | 408 | 1,930 |
| not shared | the shallowest of all | 1 | 1,245 | 76 | 1,321 |
| shared once certified, 400 ms later | a random peer's | 3 | 772 | 283 | 1,055 |
| shared unchecked, 20 ms later | a random peer's | 3 | 543 | 222 | 765 |

Sharing with one elder was not modelled. Even unchecked sharing comes to 0.53 of the plain program before any overhead, so 0.55 is out of reach for a search of a minute.
Certified entries would have to be checked whether or not the proof needs them, which gives most of their gain back at f = 1. Each checker would also need the job's whole log of them, and a false
one would set honest votes against each other at f = 0. Sharing only the refuting moves is safe, but saved 15% on `6 6 3`. None was built. The model did show that a proof is small:
of 22 million nodes, a second search took 18.5 without advice, 6.5 with it for positions of 2,000 nodes, and 4.3 for those of 20.

On real peers, *busy*, `Score 6 6 3` and `6 6 -` together:

| Elders | An eager step ends after | Steps | Visits, millions |
|---|---|---|---|
| 1 | 20 ms | 4,543 | 645 |
| 1 | 50 ms | 2,430 | 593 |
| 2 | 50 ms | 2,887 | 532 |
| 3 | 50 ms | 3,450 | 557 |
| 1 | 150 ms | 1,059 | 548 |

One elder and 100 ms were kept. The code for three elders is in `a910233a`.

### Another game

`Reversi` has few transpositions and very cheap nodes: about 50 ns in plain Java, and 150 to 200 in the runtime, of which a third is the rules and a fifth the table. `Reversi 24 3` takes 25 s
plain, and *busy* 160 s of first runs and 18 s of checks, so at most 0.11. Leaving the table out at plies whose searches are tiny gained 8%, which was within the noise, and was dropped.

## Shared tasks

| Job | Plain | f = 0 | f = 1 |
|---|---|---|---|
| `Perft 15`, first version | 73 s | 11.5 s, 0.40 | 16.4 s, 0.28 |
| `Perft 15`, *busy*: CPU time of first runs + checks; of all processes | | 78 + 2 s; 96 s | 53 + 65 s; 158 s |
| `Partitions 300 300`, *busy* | | | 0.7 to 1.2 s |
| `Lattice 8 16 50000000 1`, 128 tasks of 95 ms, *busy*: runs of each | 12.2 s | 1.11 | 2.06 |

The aims for `Perft` were 0.6 and 0.33. The example counts its last three moves without the table. Its checks cost more than its first runs, because a checker lacks its host's table.

With a table on each worker only, a graph of 100 ms tasks ran each 15 times, against aims of 1.2 and 2.4. Four ways to make them meet:

| Way | Why not |
|---|---|
| an ID without the depth, and a home by hash | a cycle is a deadlock across peers, with no certificate. Each waiter is a lender with a deadline, so the top of the graph would be backed up again and again |
| certified values by content, passed round | a value holds only where its height fits under the limit on depth, and under `any` the height depends on who came first |
| certified single calls, passed round | where the work is in continuations, every peer unfolds and lends the whole graph before any call is made |
| **rounds of pure tasks** | chosen: nothing new in the protocol, and a checker needs no table |

The first three were rejected on paper. Rounds cost a barrier, and each walks all open tasks again on one peer, at some 20 us a task. 3,000 tasks of 29 ms ran 2.19 times each at f = 1, *busy*. Larger graphs were not tried.

A walk in which a task on a cycle just waits gives the least fixed point. The plain recursion gives the same, but for which failure it ends in: near the limit on depth, that depended on the
heights of other branches. So in a job with shared tasks that failure has no path, and comes first under `any`. Every gate is then monotone, and the recursion can only approach the fixed point.
The price is that the message names no task. Reachability among 20,000 nodes with cycles ends in 8 s, where it would never have ended.

## What safety costs

`quarry lab solve` runs the author-owned form on threads: a scratch table for each, one shared bound, and no meter, copy, message or check. CPU seconds, *busy*:

| Job | One thread | Author-owned, 8 threads | Shipped, 8 peers: first runs | Checks at f = 1 |
|---|---|---|---|---|
| `Tsp 36 1` | 23 | 30 | 21 | 7 |
| `Score 6 6 -` | 18 | 69 | 64, with eager steps of 50 ms | 11 |
| `Perft 15` | 14 | 39 | 53 to 78 | 65 |

So the loss in games comes from separate tables, and owning them would not mend it. These solvers are also the yardstick in `lab`. They are faster than the plain programs above: `Tsp` twice, and `Perft` five times.

## Where it stands

`benchmarks/searches minute --peers 8`, single runs, *busy*. Elapsed seconds include submitting, and goodput is over 8 cores. Sixteen will repeat more work.

| Job | Plain | f = 0 | Aim | f = 1 | Aim |
|---|---|---|---|---|---|
| `Tsp 39 2` | 128, *busy* | 26.2, **0.61** | 0.75 | 62.2, **0.26** | 0.40 |
| `Score 7 6 444` | 74 | 29.2, **0.32** | 0.55 | 41.4, **0.22** | 0.33 |
| `Perft 15` | 73 | 9.4, 0.97 | 0.6 | 20.2, 0.45 | 0.33 |
| `Reversi 24 3` | 25, *busy* | 35.0, 0.09 | | 34.7, 0.09 | |
| `Workshop 15 8 3` | 21, *busy* | 4.1, 0.65 | | 3.4, 0.80 | |

`Tsp` took 162 and 308 CPU-seconds in all processes, which would be 0.79 and 0.42 with no core idle or taken by other work. `Perft` owes much to an example that is
faster than the plain program, and `Workshop` visits fewer nodes on a grid, most likely since it finds a good solution sooner. `Reversi` is slower on 8 peers than its plain program on one core.

## Larger instances

| Job | Plain program |
|---|---|
| `Tsp 39 2` | 128 s, *busy*. The tour is 4,878 |
| `Tsp 48 2`, `Tsp 50 2` | at least 2.6 and 10.6 billion nodes by sampling the tree, or about 40 minutes and 2.5 hours. Not run |
| `Score 7 6 -`, `Score 7 7 444444` | 688 s and 1,324 s, *busy*. The scores are 1 and 0 |
| `Score 7 7 4444` | had not ended after 38 minutes of CPU time, *busy* |

## What went wrong

- Problems are frozen with the guards of constant tables, which the sandbox leaves out of jobs that have none. A test of a plain array store found that.
- The memory first belonged to the loaded program, which outlives its job. A second run of `Tsp 36 1` began with the best tour and seemed to need a third of
  the nodes, and each idle program kept its table. Now a memory belongs to a job, and all jobs share one table's room.
- A check was told from a host's step by having a bound on fuel below the largest. A liar could name the largest.
- Failed probes were first remembered for one step only, and a test with cyclic games did not end.
- Rounds first made every call at depth 1. Then objects that several tasks hold got labels that name a depth, and those would have clashed. Now only a shared task starts again at 1.
- The `search` scenario first had two liars. When both told one lie they were f + 1 signers, and two jobs failed as unrepeatable. The records show one checking the other
  in both. With one liar the same seed ends right. `real-search` ends right on 9 peers too, but the machine was too busy for its goodput to mean anything.

Not measured: more than 16 cores, and several sites.
