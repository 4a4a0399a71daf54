# The simulator: what it models, and what limits its speed

The goal was to run the production `Peer` 30,000 times in one JVM, with one trace for each seed. All timings here were
taken on a shared 32-core EPYC VM whose load average was between 6 and 40, so compare them only with each other.

## The event queue

The test was peers that each ping 8 others once a second, with no protocol behind them. Both queues ran side by side.

| Peers | One binary heap | Wheel of 1 ms buckets, and a heap for the current one |
|---|---|---|
| 1,000 | 1.63 M events/s | 1.78 M events/s |
| 30,000 | 0.49 M events/s | 0.63 M events/s (0.84 and 1.01 M when it ran alone) |

The wheel stayed, but the guess behind it was wrong: the queue was expected to be the bottleneck. It takes about a fifth
of the profile. Most of the rest is the first touch of a machine, its process or its link, which misses the cache at
30,000 peers. The loser is a `PriorityQueue<Event>` in place of `EventQueue`.

The aim of millions of events a second at 30,000 peers is missed, and a faster kernel would not help. A whole peer under
`campus` load costs 15 to 20 µs an event, at 1,000 peers as at 30,000, and the kernel is about a tenth of that. The
profile is flat: the largest item, SHA-256 with its set-up, is about 8%. So a full grid of 30,000 takes about 35 s for
each simulated second. The gain came from [running on many threads](parallel-simulation.md).

## Memory

The kernel's own state for 30,000 machines with 16 links each is 131 MB. Messages pass by reference, and peers share
one signature cache and their member lists.

A full grid of 30,000 whole peers without liars held 6.7 GB after a collection, about 40 simulated seconds in. It had 5
million link ends, about 170 for each busy peer: the model has no cap on sockets.

The first 30,000-peer `campus` with 2% liars had 18 GB in its old generation after 10 simulated seconds. About 200 of them
lie from the start, and every peer kept each proof twice: parsed, and as its own bytes on disk. A conviction
now keeps the encoded bytes that its bulletin holds anyway, and simulated disks share equal small values. The flood
itself, a whole proof on every link, still makes liars the most expensive thing to simulate. `campus-honest` exists so
that scaling can be measured without it.

## Jobs without state

A synthetic task carries its job's few parameters and its own range, so no task is stored anywhere. The only state that
grows is the count of runs, at 8 bytes a slot in an open hash table. The job of 50 million tasks had 10.6 million steps.

The oracle shares the definition of the tasks with the simulated worker, and nothing with the grid. A test runs the
worker's graphs through `Join` in random orders and compares the two for every shape.

At first the simulated worker ran cheap checked tasks inline, which the real engine never does. Chaos seed 928 then lost
a job: given a `CHECK` vertex whose input was already done, a checker ran it twice and went over its fuel bound, for
ever. The fault was in the model, and the model now cuts steps as the engine does. A model that differs from the real
worker finds bugs that cannot happen, and hides ones that can.

## How far it has been run

| Run | Result |
|---|---|
| `chaos`, seeds 1 to 4,000, before the three fixes found by `orphans` | 15,989 jobs, 116,281 faults, 16,103 lies; no violation, 3 denials; 1,121 s on 5 threads |
| `chaos`, seeds 4,001 to 4,800, after them | 3,185 jobs, 23,731 faults; no violation, no job never saved |
| `campus`, 1,000 and 4,000 peers, to the end | `goodput_while_full` 0.475 and 0.483 |
| `campus-honest`, 30,000 peers, stopped after 50 simulated seconds (25 minutes) | First runs took 0.508 of the offered core time from 30 to 50 s, against 0.513 at 1,000 peers |

That 30,000-peer run did not reach its end ([a later one](release-0.1.0-figures.md#scale) did), so its history was not checked and that figure is not a goodput. By 50 s it
had closed 2 jobs, where the 1,000-peer run had closed 43. Its jobs are 30 times larger and so have longer tails, but
whether that is the whole reason is not known.
