# Waking the peer less often

## The problem

Trees of 50 ms leaves missed their targets by 0.03 to 0.04, and `witness` by 0.13 or more. The peer's own thread and its
compiler took most of what steps did not. The first profile was lost, and the figures in the messages of these commits are all
that survives of it:

- `4a13f1e`: with 34 followed jobs on 16 peers, gateways' questions to keepers and the answers were a third of all messages.
- `51033c4`: waking the peer's thread costs about 0.4 ms, and a report that follows at once about 0.06 ms. A tree woke it 1.6
  times for each leaf.

## Each change alone

Three runs each, in turn, on 8 Zen 5 cores with busy neighbours. The trees are `lab run tree --peers 8 --collusion 0
--leaves 3000 --leaf-ms 50`, which offers 175 core-seconds.

| Change, each on top of the last | Measure | Before | After |
|---|---|---|---|
| `4a13f1e`, ask keepers only when their watch runs out | Thousands of messages in 30 s of `campus-baseline --tasks wait`, 16 peers | 69, 69, 73 | 65, 62, 66 |
| `bef37e4`, loops for streams, one digest, a freed slot filled at once | Seconds of CPU outside steps | 12.3, 12.9, 12.8 | 13.0, 12.9, 11.3 |
| | Share of the cores in first runs | 0.889, 0.887, 0.896 | 0.897, 0.893, 0.897 |
| `51033c4`, a settled run holds a small subtree's reports | Seconds of CPU outside steps | 13.0, 12.9, 11.3 | 12.2, 11.3, 11.5 |
| | Share of the cores in first runs | 0.897, 0.893, 0.897 | 0.900, 0.898, 0.898 |
| `71b130d`, fewer wake-ups for witnesses | Share of the cores in step threads, 10 s of `Factor 20000 52` on 8 peers | 0.941, 0.940, 0.945 | 0.948, 0.954, 0.953 |

All were kept, and none is large. The gain of `bef37e4` is within the noise; it stays because it also stopped an express step
from cancelling the worker's next one. Held reports hide a subtree from thieves for up to a slice of fuel.

A checked task cost three wake-ups: its solution, its check at the host, and its check at the checker, which also woke that
peer's worker. Now a solution's report waits for its check, for at most 6 ms. A checker names an item's further witnesses in
advance, and its worker goes on with them as with any next step: the peer takes a step over only if task and fuel are the ones
that it would have sent. And a checker's worker no longer begins to solve what it is about to be shown. Cuts and fuel are unchanged.

## Together

`3f45c1d` and `71b130d` in turn, 16 peers on 16 Zen 3 cores. Other changes lie between them too.

| | `3f45c1d` | `71b130d` |
|---|---|---|
| 10,000 leaves of 50 ms, f = 0 | 0.840, 0.881, 0.867 | 0.891, 0.891, 0.879 |
| 5,000 leaves of 50 ms, f = 1 | 0.387, 0.421, 0.415 | 0.419, 0.426, 0.423 |
| `campus-baseline` | 0.310, 0.375, 0.383 | 0.345, 0.393, 0.344 |
| `witness`, seeds 1 to 3 | stopped unfinished at 130 s, 0.69, 0.74 | 0.73, 0.72, 0.82 |
| Submitting 70 MiB | 5.4, 5.0, 5.0 s | 4.9, 5.0, 4.9 s |

The trees gained about 0.01; other tenants took 3% of the cores in the older commit's first run. The next two rows prove nothing, as
they took up to 14%. Only the second runs were both quiet. On a quiet machine, `campus-baseline` was
[level](release-0.1.0-figures.md#the-main-job).

Fine trees were measured on 16 cores only while [the host was crowded](release-0.1.0-figures.md#on-a-crowded-host). To see whether
those low figures hid a loss, 8 peers ran on 4 Zen 5 cores at f = 0, in turn. The medians are equal at 5 ms, and 3% worse at
1 ms, where the ranges overlap.

| Seconds | `3f45c1d` | `1b11950` |
|---|---|---|
| 12,000 leaves of 5 ms | 19.5, 19.0, 19.5 | 20.0, 19.5, 19.0 |
| 60,000 leaves of 1 ms | 20.2, 20.0, 20.4 | 19.9, 20.8, 21.2 |

`game` and `solution` at `71b130d` were stopped after 110 and 60 to 70 s, by a limit on the benchmark that was shorter than
they are known to take. They gave no figures.

## Why Factor is slow on a full machine

`Factor` took 15 to 19% more CPU time in a worker than as plain Java, and the meter was the suspect. `MeteringBenchmark` on
`Factor 3 52`, on 32 virtual Zen 3 cores:

| Pairs of JVMs at once | Median of metered over plain | Single turns | Plain Java's best turn |
|---|---|---|---|
| 1, six times | 1.02 to 1.08 | 1.00 to 1.29 | 152 to 153 ms |
| 16, six times | 0.79 to 1.47, mostly near 1.1 | 0.55 to 2.11 | 152 to 157 ms |

A turn of 0.55 means that plain Java itself ran at nearly half its speed. That fits two virtual cores on one divider, though
the host does not show its layout. On Zen 5, with 9 peers on 8 cores, first runs in `witness` took 1 to 4% more than plain Java
and goodput was 0.81 to 0.86 in four runs before `71b130d`. The one run with it gave 9% and 0.79. The lab times its yardstick on an idle machine. It was left so, since timing it under load would
raise the figure and speed up no job.

## What is left

A second profile is flat. In a tree at f = 1 the peer's thread has 3% of the cores. Of that, hashing is 5%, checking
signatures 2%, parsing 5%, and the lab's own records about a tenth. Compiling takes 6% of the cores in a run's first seconds, and 1 to
2% after ten. Steps that a worker began in vain took 0.5% in `witness`, before `71b130d`.
