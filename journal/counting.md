# Counting recursions: merge one level, and deal it out in runs

**The problem.** `Perft 15` on 16 cores at f = 1 was no faster than its plain solver. One thread runs 26 million tasks. On 8 peers the hosts ran 75 million, and the checkers took 1.7 times as long again.
Each worker has its own table, and a position lies below many parents, so every worker counted most positions.

## What a model says

It counts calls, as multiples of one thread's, when the distinct positions of one ply are cut into runs and each run starts with an empty table. The tasks of `Perft d` end at ply d - 3.

| Job | Merged at ply | Tasks | 8 runs | 16 | 32 | 128 |
|---|---|---|---|---|---|---|
| `Perft 13` | 5 | 4,263 | 2.33 | 2.94 | 3.61 | 5.14 |
| | 6 | 16,422 | 2.12 | 2.59 | 3.10 | 4.25 |
| | 7 | 54,859 | 1.88 | 2.16 | 2.49 | 3.18 |
| | 8 | 184,275 | 1.63 | 1.81 | 1.98 | 2.37 |
| | 9 | 558,186 | 1.19 | 1.26 | 1.33 | 1.48 |
| `Perft 14` | 8 | 184,275 | | 2.28 | | 3.31 |

**The repeated work follows the plies left below the level.** The target of 3.5 came from `Perft 13` in 8 runs, which gives 16 / (2 x 1.63) = 4.9. That does not carry over to `Perft 15`, which has two more plies below the same level.
A level that grows with the job would keep the factor, but one worker lists it and adds it up, and another checks that.

The order of the plain recursion is as good as any that was tried. For `Perft 14` in 16 runs it gives 2.28, against 2.37 for splitting by the most even bit of one field, 2.59 for sorting by the fields, and 2.63 for splitting by any bit.

## The options

| Option | Verdict |
|---|---|
| Let rounds carry the level | Rejected on paper. A round holds each task as a wire graph with a hash, at some 20 us a task, so 261,000 tasks would take seconds in each of four walks. Rounds also need long calls to give graphs, which the quick engine cannot read back. So there are two mechanisms, which share only the rule for which root may turn |
| An ordinary wide join over the level's tasks | Rejected on paper. It ships 4 MB of tasks, cuts each 200 ms, and cannot give up a needless task that never ends |
| Exchange by hash at each ply | Not built. Ply 12 of `Perft 15` has some 32 million edges |
| The same checker for all steps of a run | Not built. It would let 8 pairs do 8 runs, which is a fifth less work than 32 runs. But each draw of a checker is used once, and the odds against liars rest on that |
| **Runs that name two places in a level which each worker lists for itself** | Chosen. A task is a few bytes, and any kind of shared task fits |

A run is given up rather than cut inside a task, and the root then runs as before. So failures, cycles and the limit on depth need no rules of their own: the plain recursion always gives the outcome, and runs only fill its table.
The price is that a failure above the level shows only after the runs, which is at most as long as the job would have taken without it.

## What failed

- A run's value was first the list of its parts' values, so its bytes depended on the cuts. In one trace 2 s of work ran again after the value was known, and so did the root's sum. The likely cause is a backup that cut elsewhere, and so overturned a true hint. A small step now gives each run the bytes of an uncut one.
- The first test of a level ended it with an `any` of no tasks, which is resolved when it is planned, and so ends nothing.

## One thread

`Perft 15` took 26 s under `quarry run`, against 14.6 s for the plain solver. Of the samples, 36% waited for the table's memory, 36% were the job's code, and the rest was the engine, with no method over 2%.
So the buckets of a join's tasks are now fetched together.

With that it took 18 s against 34 s, in one run each beside a busy grid. The old one shared the machine with five more solvers, so the gain is overstated.

## The result

Seconds on 16 one-slot peers at f = 1, on 16 cores of an otherwise quiet AMD EPYC, by `benchmarks/jobs`, with old and new in turn. The new code has both changes. Every value is that of the plain solver or of `quarry run`.

| Job | One thread | Before | After | Hosts' tasks, millions |
|---|---|---|---|---|
| `Perft 15`, tuned on | 16.4, plain | 24.5, 27.7, 26.4 | 7.8, 10.2, 9.1 | 118, then 65 |
| `Perft 16`, one run | 48.6, plain | 71.3 | 25.6 | 460, then 218 |
| Games of three in a row on 5 x 5, 10 moves, one run | 94, `quarry run` | 62.3 | 27.4 | 126, then 87 |
| The same on 4 x 4, 8 moves | | 2.0 | 1.8 to 2.0 | |

**`Perft 15` is 1.6 to 2.1 times as fast as its plain solver, and misses the target of 3.5.** Hosts still run 2.5 times the tasks of one thread, and checkers take as long. That is 80 to 100 s of CPU time, or 5 to 6.5 s on 16 cores.
Submitting, listing the level, the root's sum and its check add about 2 s in a row. The target needs the repeated work to fall to about 1.3, which means a level of millions of tasks that no one worker holds.

Other recursions, on 8 peers of a busy machine, one run each:

| Job | Before | After |
|---|---|---|
| Hamiltonian paths by subsets, 22 vertices | 24.2 | 15.7 |
| Three in a row on 5 x 4, 11 moves | 31.4 | 14.6 |
| Subsets of 60 weights that fit, a narrow table | 6.0 | 6.6 |
| The same with 90 | 48.2 | 36.7 |

The last takes 16 s under `quarry run`, so a narrow table still loses on a grid.

The 640 long shared tasks of `Lattice 20 32 50000000 1` go in rounds, which did not change. They take 14.4 to 14.6 s on the 16 cores, against 99 s in 0.4.0, with 87 to 90 s of first runs and as much of checks.

## Under faults

On 10 peers, with one peer and three workers killed, `Perft 15` and `Tsp 39 12` gave their plain solvers' values. `lab run search --peers 11 --duration 60s --seed 3`, with nine faults and 906 lies, ended all 33 jobs rightly.
The machine was too busy for the times of either to mean anything. A checker does not verify that a run had to be given up, so one lying host can cost a job the gain of merging.
