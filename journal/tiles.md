# Graphs in tiles

**Problem.** One holder lent each task of a graph alone. On 256 cores a stencil of half-second tasks took 55 s where 10 is ideal, and no graph passed 700 tasks a second.

## The roofline

A lent step needs a message each way and a trip to the worker. Signatures can be shared by a batch. At the [measured](simulating-the-fleet.md) 0.45 ms for each end
of a message that is 2 ms, of which the lender pays 0.9. So a star stops at 1,100 loans a second however it is tuned, and 20,000 tasks a second need twenty to a loan.
An edge within a loan costs a trip to the worker, 0.2 ms. An edge between sites costs at least one way, up to 40 ms, and through the holder twice that.

A real lender now pays 1.4 to 2 ms a loan. All peers together pay 7 to 10 ms, so **twice the roofline is missed**. The profile is flat. Each certificate is
parsed at the lender, six homes and a checker, and SHA-256 without the optimising compiler is 14% of the thread.

## The options

| Design | Why not, or why |
|---|---|
| Several ready tasks in one message | The holder still has a node, a certificate and a ledger entry for each. Reckoned at 5,000 a second |
| Strips with fixed holders, which send edges straight to each other | Strips wait for each other in a ring, so a strip is no task and has no fact. Ledgers, backups and checks would all need a second form. A stencil's critical path zigzags over the border of two sites, so this would only halve the delay. **Not built** |
| Tiles made by the worker | Cheapest for each task, but each runtime would need them, and the worker cuts 1 ms into the first task, before anyone knows how long tasks are |
| **Tiles that form no ring, made between the scheduler and the worker** | Chosen. A tile is a pure task, and the tiling is a prefix of the cut, so no protocol changed |

Failures travel inside tuples. I first let a tile fail with its leftmost failure, which can hide an earlier one in another tile. The price is that a tile
runs tasks that a failure has made needless, so a stuck tile makes its graph start again plain.

## What each change gave

Simulated seconds, means of two seeds, with the changes added in this order. A and B are 128 wide and 20 long, of 500 ms, on 64 peers of 4 slots in four sites.
C is one `allOf` of 2,048 tasks of 50 ms there. D is 32 by 100 of 5 ms on 16 cores. All have f = 1. A dash was not run. Other work landed between some rows.

| | A: stencil | B: rounds | C: `allOf` | D: stencil |
|---|---|---|---|---|
| before | 46.7 | 19.3 | 18.2 | 13.8 |
| a continuation that runs long makes those beside it movable at once | 20.1 | 20.1 | 13.0 | 13.9 |
| short loans share a check | 20.1 | 20.1 | 13.0 | 13.8 |
| tiles | - | - | 5.2 | 9.1 |
| a result pledges its core again, and results share messages | 20.6 | 20.1 | 5.4 | 5.5 |
| a short check pauses for a loan, and so withdraws no pledge | 20.7 | 19.6 | 3.5 | 4.7 |
| no loans before the first sample; larger tiles; a successor calls for pledges | 20.4 | - | 2.2 | 4.7 |
| the holder of the pledges splits ranges | - | **21.0** | - | - |
| 1 Gbit/s and the real transport's model in place of 50 Mbit/s; orphans await a named heir | 16.7 | 18.9 | 2.1 | 2.8 |
| the former patron's last loans are taken | 14.8 | 18.7 | - | - |
| a peer that its patron feeds waits 1 s before it takes a backup | 14.1 | 15.7 | 2.1 | 2.8 |
| *before, on those links* | 47.4 | 19.7 | 9.2 | 10.3 |
| *with two crashes: before, after* | 47.7, 15.2 | 20.2, 16.5 | - | 11.1, 3.0 |

A stencil of 4,096 by 24 tasks of 2 ms takes 4.7 s there, which is 20,800 a second; one of 4,096 by 8 makes 13,300. A real step may hold only about 33,000 to
50,000 such cells. Rounds of 50 ms got worse, from 5.3 to 5.6 s. Trees did not change: 2.6 s for 82 s of CPU, and 0.64 for 4,096 leaves of 5 ms on a warm grid.
In `fleet` (60 peers, 3 minutes, no inputs, three seeds) goodput went from 0.471, 0.476 and 0.418 to 0.481, 0.474 and 0.437, and repeated work from 5, 4 and 7% to 4, 4 and 10%.

## On real processes

METG in ms by `benchmarks/task_bench.py`, on 16 quiet cores of an AMD EPYC. Single runs of 1 or 2 s at the ceiling, at lengths four times apart, with submission.

| Pattern | f = 0 at `546e2d86` | Now | f = 1 at `546e2d86` | Now | Dask | Ray |
|---|---|---|---|---|---|---|
| trivial | 70 | 7.5 | 34 | under 4 | 9.4 | 4.7 |
| no_comm | over 256 | under 4 | 32 | under 4 | 9.3 | under 4 |
| stencil | over 256 | 21 | 31 | 13 | 21 | under 4 |
| random | over 256 | 27 | 28 | 9.3 | 23 | 9.6 |
| rounds | 62 | 49 | 12 | 10 | over 64 | over 64 |
| all_to_all | over 256 | - | over 64 | over 16 | over 64 | 41 |

**The aims of 10 ms at f = 0 and 5 at f = 1 are met only where tiles can be large, and half of Ray's is not shown anywhere.** A stencil that is twice as wide as the grid has tiles of two.
At f = 0 a quarter of quick items are audited, which caps the share at 0.8. "Over 256" is the cost of continuations that were taken for light, in a run of four rows.

The table is from before one more change. A peer kept no free heap, so a growing graph set off one full collection after another, the root's holder stalled, and its
root was handed over. With 40% free, a stencil of 32 by 200 at 5 ms took 8.6 and 7.5 s in place of 14.7 and 10.1. An idle peer's memory was not measured again.

## Wrong guesses

- **That edges were the cost of long tasks.** Routine hand-overs of the root were: each stopped the whole job for 1 to 2 s. The successor had no pledges, and every
  holder that finished meanwhile left a note at six homes, each of which passed it on.
- **That the simulator would predict short tasks.** It charges nothing for parsing and hashing a graph of megabytes. It gave 2.8 s where real peers took about 5.
- **That a task should go to the last holder of its place in a round.** That kept 57% of tasks with their holders, against 50% without. A late task goes to whichever peer
  is free first. "Drop the preference for a task's last holder" removed it.
- **A paused check stayed last in line** after its loan had ended, behind another job's long step. Small jobs on a full grid took 2.2 s in place of 0.8, which `SmallJobsTest` caught.
- **Checks also paused for the loans of trees,** which gained nothing. In 80 seeds at f = 2 the worst surplus of inner runs was 0.21, and 0.11 with no pausing, at equal means. They no longer do.

Quicker rounds also showed an old bug. A shortcut that was certified after the last round had ended led to tasks that were folded away, and they all ran again: 2.9 runs a step.

Not tried: a check beside its first run, cuts sized by the cost of a move, and placing a join where its large inputs are.
