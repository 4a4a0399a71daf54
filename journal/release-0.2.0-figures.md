# The figures of release 0.2.0

This was the manual's page. [Today's](../docs/performance.md) replaces it. Commit 546e2d86 has the commands and reports, in `benchmarks/`.
A range covers two runs, and a single figure is of one run or of two that agree. They are at f = 1 unless marked, and no answer was wrong.
The machines are virtual, with AMD EPYC cores. The 16 cores are half of a machine whose other half was busy, and whose speed drifts by a tenth.

## Real jobs

**Goodput** is the CPU time that the plain sequential programs need, over the cores' time. At f = 1 every step runs twice, so the ceiling is about 0.5.
[`real`](../docs/lab.md#real-jobs) overloads a grid while peers fail and one lies. The sites are 20 to 80 ms apart.

| Scenario | Cores | Goodput | Seconds | `slowdown`, median | Target |
| --- | --- | --- | --- | --- | --- |
| `real`, 50 jobs | 16 | 0.40 to 0.41 | 78 to 93 | 4.7 to 4.8 | 0.43 |
| The same on release 0.1.0 | 16 | 0.28 to 0.32 | 110 to 113 | 6.0 to 6.3 |  |
| `campus-baseline`: trees of tiny values | 16 | 0.42 | 82 | 3.6 | 0.44 |
| The same on release 0.1.0 | 16 | 0.42 | 81 | 4.9 |  |
| `real`, in four sites | 224 | 0.40 | 90 | 3.1 | 0.43 |
| `alone`: one job at a time | 16 | 0.25 | 84 | 1.4 |  |
| `real-search` | 16 | 0.33 | 91 | 7.5 |  |
| `search` | 16 | 0.18 | 51 | 7.4 |  |

Measured at `a1671a8` and `fdc3681`.

Most of what is lost goes to the peers' own messages, and to compiling each job anew in every worker that it reaches.

## Jobs that carry data

Each job runs alone, on a new grid of one-slot peers with a core each. Traffic is that of all peers together.

| Job | Seconds | With next to no data | Traffic, MB | Largest peer, MB |
| --- | --- | --- | --- | --- |
| [`Darts 100000 7`](../docs/writing-jobs.md#random-numbers), which captures 0.8 MB | 10.5 |  | 18 | 150 |
| 8,000 tasks of 5 ms from a captured array of 3 MB | 10.9 | 12.8 | 8 | 147 |
| The same with 30 MB | 11.7 |  | 8 | 146 |
| A tree of 256 leaves of 200 ms, with values of 2 MB | 12.7 | 11.4 | 911 | 180 |
| The same with 20 MB | 26.8 |  | 11,316 | 416 |
| A wavefront of 1,600 slots of 20 ms, with values of 32 KB | 12.8 | 12.1 | 193 | 184 |
| Edit distance, in 1,600 tiles | 11.4 |  | 128 | 180 |
| Merge sort of 12 million numbers | 5.5 |  | 544 | 194 |
| A root of e, from a million terms | 21.8 |  | 65 | 157 |

Measured at `fdc3681`.

The last two gain little or nothing from the grid. One moves far more than it computes, and the other ends in a few long steps that are each checked in turn.

## Searches

Seconds for each [search](../docs/search.md), alone on 16 cores. A plain solver takes one or two minutes for each of the first four, and 20 s for the others.

| f | `Tsp 39 2` | `Score 7 6 444` | `Perft 15` | 640 shared tasks of 100 ms | `Reversi 24 3` | `Workshop 15 8 3` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 28.9 | 29.1 | 17.8 | 10.7 | 23.2 | 2.5 |
| 0 | 19.2 | 29.7 | 8.5 | 6.9 | 23.6 | 2.0 |

Measured at `fdc3681`.

## The cost of metering

This is the CPU time of sandboxed code over that of the same classes as plain Java. Each program counts with its median of 11 alternating turns.

| Programs | Geometric mean | Median | Worst |
| --- | --- | --- | --- |
| 16 that the meter is not tuned to | 1.00 | 1.15 | 1.78 |

Measured at `fdc3681`.

## Other systems

This is the leaves' CPU time over that of 16 cores, for [the same task trees](../benchmarks/README.md#against-ray-dask-and-forkjoinpool) on each system.

| System | Binary tree, 50 ms | Binary tree, 5 ms | Skewed tree, 50 ms |
| --- | --- | --- | --- |
| Quarry, f = 0 | 0.83 | 0.47 | 0.76 |
| Quarry, f = 1 | 0.42 | 0.33 | 0.43 |
| Ray, 16 nodes | 0.78 | 0.28 | 0.83 |
| Dask | 0.84 | 0.39 | 0.86 |

Measured at `fdc3681`.
