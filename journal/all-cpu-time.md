# A profile that adds up

**Problem.** `profile` said "rework 0 s" of a task whose copies had used 8.1 times its work, and `status` said "CPU 0 s" while it ran. A job that starved for eight minutes had "waited 1.2 s".
Both figures were sums over results, and a run that loses, is paused away or still runs has none.

## CPU time

| Option | Why not, or why |
|---|---|
| Count at each place where a run is lost | There were three such places, and they missed most cases: backups, withdrawn checks, pauses and orphans |
| Each peer tells the keepers its total | The keepers' load would grow with the job |
| A running total for each loan | A lost message would cost nothing, but a lender that adopts a loan would count its past again |
| **Meter the workers, and pass each amount on once** | Chosen. It knows nothing of why a step ran |

`CpuMeter` stands between the work core and both its workers and its network, so loans and checks know nothing of it. It adds about 16 bytes to a report, result or verdict, and sends no message.
Two peers often lend to each other, so an amount leaves only by the loan that is nearest to the root. The root's holder has eight lenders, so it gives them a running total instead, and they tell each other of those totals.

The table has the reported time over what the simulated workers really used, for three seeds on 8 peers and one on 64. On 8 peers each has the fault once. On 64, eight crash.

| Job | Fault | Before | Now |
|---|---|---|---|
| one task of 120 s | none | 0.58 | 1.00 |
| | pauses of 15 s | 0.60 to 0.71 | 1.00 |
| | crashes | 0.53 to 0.67 | 0.96 to 1.00 |
| 24 tasks of 20 s | pauses | 0.91 to 0.92 | 1.00 |
| | crashes | 0.88 to 0.96 | 0.99 |
| 1,024 tasks of 200 ms | none | 1.00 | 1.00 |
| | sleeps of 8 s | 0.93 to 0.99 | 0.97 to 1.00 |
| | crashes | 0.93 to 0.94 | 0.93 to 0.95 |
| 4,096 tasks of 500 ms on 64 peers, in four shapes | crashes | 1.00 | 0.97 to 1.00 |

A crash loses what that peer had yet to pass on, its own and others'. So with short tasks the meter is no better than the old count, and a profile gives the greater of the two.
Sending nothing to a lender that has gone silent raised the worst figure on 64 peers from 0.94 to 0.97. The first version kept leftover amounts for ever, which `ForgettingTest` found.

On 8 real peers, the table compares with the workers' CPU time in `/proc`, which includes their compiling and garbage collection. Each is one run, on a machine with five times more work than cores.

| Job | Workers used | Work and checks | All CPU time |
|---|---|---|---|
| 400 tasks of 50 ms, the grid's first job | 55 s | 0.89 | 0.90 |
| 40 tasks of 1.3 s | 117 s | 0.91 | 0.96 |
| one task of 63 s | 238 s | 0.55 | 0.97 |
| 8 tasks of 13 s, with all peers paused for 20 s | 418 s | 0.49 | 0.98 |

What is missing is about 0.7 s for each worker, which a shorter job would miss by more. Metering the whole process was not built: a job with no fault would then show its compiling as rework.

## Time

The waits are those of the last chain of tasks, and miss what a task waited before it moved, and the root's wait for a holder. Carrying them through every hand-over would have touched each path of recovery.
Instead a keeper counts the time in which the job had a ready task. What the span and the waits leave of the time elapsed is put down to cores up to that count, and the rest is shown as "other".
Counting only the time with no task running at all left over half of a tree's time unexplained.

The larger reports moved one seed of `WaitReasonsTest` onto an older fault. A gateway warns that its figures lag if a keeper with the same total has had no news. After a crash, keepers' totals
differed by the microseconds of a second split, so none was the same. It now compares them as the keepers do, within 10 ms.

## Why a job is slow

The root's holder reads the census, which it has anyway, and the keeper words it once tasks have been ready for 8 s. The census cannot tell one researcher's jobs of like size apart, and
the job's running tasks are a poor guess at its cores, since checks come in waves. So "its owner's other jobs" has no figure, and rests on the holder or the keeper having seen one.
Nothing counts paused peers, so they are inferred when fewer cores work than peers are online. That misses pauses among peers of several cores.

The time left vanished whenever the pace was measured anew, after a crash or 6 s without progress. Now the last pace stands until there is a new one. It is still withheld from a job that has stood still for 30 s plus two of its longest steps.
