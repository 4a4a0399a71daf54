# Where the cores of `real` go

**Problem.** `lab run real --peers 16` had a goodput of 0.36 at f = 1. The target is 0.46, and the ceiling 0.5.

## The budget

One run of seed 81722 for each commit, side by side on the halves of 32 EPYC cores that ran nothing else. The machine waited for its processors 1% of the time.
Each thread's CPU time was read from `/proc` every two seconds, and the steps' from the lab's records.

| Core-seconds | 0.2.0 (5bc5b4b) | 4625eecf |
|---|---|---|
| The plain programs | 720 | 714 |
| Step threads | 1,549 | 1,540 |
| Peers' threads | 159 | 173 |
| Workers' compilers | 63 | 71 |
| Peers' compilers | 34 | 42 |
| Pipes, payload files and SQLite | 29 | 30 |
| Collectors | 25 | 27 |
| Offered and not used | 5 | 48 |
| Goodput | 0.376 | 0.369 |

So on this seed 0.2.0 was hardly better. At 0.46 all rows together could take 1,550 s, which the steps alone nearly do.

| At 4625eecf | Plain | First runs | Checks | Repeated or dropped |
|---|---|---|---|---|
| `Duel` | 200 | **296** | 109 | 8 |
| `Funnel` | 202 | 167 | 171 | 5 |
| `Outbreaks` | 80 | 77 | 80 | 2 |
| `Cubature` | 67 | **93** | **95** | 2 |
| `Tune` | 65 | 67 | 73 | 8 |
| `Bootstrap` | 39 | **59** | **61** | 2 |
| `Align` | 33 | 40 | 43 | 10 |
| `Euler` | 27 | 22 | 23 | 8 |

Metering costs `Duel` 8 to 16%, and the rest of its excess is speculation. The ratios below are `MeteringBenchmark`'s, on a busy Xeon.

## Powers

`Math.pow` was 70% of `Cubature`. It made a logarithm of 66 bits whatever the exponent, and split three numbers by their bits on the way, each after the last.
An exponent of up to 16 needs only the logarithm's linear part to be exact. That part is now rounded by one addition, so the table of `exp` is read while the series is still being summed.

| Nanoseconds a call, on random arguments | Before | After | The JVM's own |
|---|---|---|---|
| bases of 0 to 1, exponents of 0.1 to 3 | 24.3 | 15.7 | 19 |
| 1 to 10⁹, and −12 to 12 | 24.6 | 15.6 | 19 |
| 0.5 to 2, and −32 to 32 | 23.7 | 20.9 | 19 |
| 1 to 1.1, and 20 to 400 | 24.5 | 24.5 | 22 |

`Cubature`, with few tasks, went from 1.20 and 1.24 times plain Java to 0.85 and 0.87. Against 60-digit arithmetic, the worst of 100,000 powers with exponents of 14 to 17 was 0.513 ulp.
A series with a shorter chain gained nothing more. Rare last bits differ from 0.3.0's.

## Random numbers below a bound

`nextInt(bound)` draws again about once in 10,000 calls. The optimising compiler inlines nothing at so cold a place, so the generator escapes, and whatever is live across that call goes to the stack.
Plain Java pays for the first. With metering's two more variables, the machine code had the loop's counter and sum in memory too.

Workers now always inline `SplittableRandom`'s draws. `Bootstrap` went from 237 ms to 167, where plain Java takes 186. Plain Java with the same flags takes 123, so metering still costs this loop a third.
`-XX:MinInlineFrequencyRatio=0` gained the same, but would inline every cold call of every job. The same flags did nothing for `java.util.Random`.
Spilling to vector registers, no safepoints in counted loops, no partial peeling and no tiers each left 1.16 to 1.19.

## The peer's thread

A sampling profile of 8 peers under `real-calm` is as flat as [earlier ones](peer-cost.md). A message costs 0.87 ms over its two ends, and the run above had 200,000 for 11,600 steps.

| Share of the thread | |
|---|---|
| Ending each event: filling cores, and telling the search for work | 15% |
| Keepers, with their timers | 14% |
| Flushing links; parsing frames | 7%; 6% |
| Signatures | 6% |
| Making lambdas, and records' own `equals` and `hashCode` | 6% |
| A home's deposit, which parses, weighs and writes the whole ledger again | 5% |

The rows overlap. `PeerId` and `OwnerId` now have plain `equals` and `hashCode`. Theirs were 1.4% of the profile, and the gain was not timed.
With waiting tasks on 16 peers, keepers' stands are 18% of the messages, beats 12% and inventories 9%. Lending a task, returning it and having it checked are 10% together.
There were 407 requests to take a holding over beside 1,492 loans: a holding that only waits for its turn becomes overdue too. That deadline bounds what a liar can cost, and was left alone.

## In the whole run

One more pair ran on seed 81722. **The machine waited for its processors 14% of the time,** so neither goodput compares with any other. An earlier pair, as disturbed, timed out and gave nothing.
The later commit has other changes too, which the totals include.

| | 4625eecf | c2de4b69 |
|---|---|---|
| `Cubature`: plain, first runs, checks, in seconds | 71, 98, 100 | 72, 73, 73 |
| `Bootstrap` | 44, 69, 68 | 45, 50, 53 |
| `Duel` | 205, 328, 110 | 205, 325, 104 |
| Step threads | 1,642 | 1,550 |
| Peers' threads | 250 | 255 |
| All that honest peers used | 1,986 | 1,905 |
| Goodput | 0.310 | 0.317 |

So powers save 52 s, or 2.6% of the run's CPU time, and the draws 34 s, or 1.7%. No answer was wrong or lost.
By arithmetic, that would take the quiet run's 0.369 to about 0.385. **The target is missed.**

## What gained nothing

One pair of `real-calm --peers 16 --duration 20s --seed 7` had these flags on one side. Its goodput was 0.280, against 0.279. The machine waited for its processors 5% of the time.

| Flags | Saved | Cost |
|---|---|---|
| Peers inline 35 bytes, compile four times later, and have a young generation of 16 MB | 4 s of 69 on their threads | 7 s of compiling |
| Workers never optimise the engine or the codec | 8 s of 42 in compiling | 5 s in steps |

`Duel`'s metering did not improve with other limits on recursive inlining or on inlined code. `-XX:-DontCompileHugeMethods` was not timed apart.
Loading and rewriting classes is 1.2% of a worker's profile even in a run of 18 s. Linking and loading are 3% of a peer's thread, so an ahead-of-time cache was not tried again.
Workers keep code by its jar, so each warms up nine programs once, and fewer workers for each job would save little here.

## Short jobs

**4,096 leaves of 5 ms at f = 0** had an efficiency of 0.46 and 0.47 on 16 peers, in two runs side by side. They ran as 1,900 to 2,000 steps, and first runs had 10 of the 16 cores.
An eager step descends to its first leaf before it is cut. That leaves subtrees of 1, 2, 4 and 8 leaves, each a step with another for its continuation, where the thief wanted only the largest.
A cut just below the top would make three steps, but the host must then know that the task is large, or a chain of tiny tasks becomes a step for each. It was not built.

**A job of 14 queens alone** on 8 peers took 0.412 s against 0.398 on 546e2d86, as the median of the 5th to 12th, and 0.352 against 0.335 in the next twenty.
A pair on a disturbed machine showed no difference. So the gap was 4 to 5% here, and not [18%](cost-0.4.md). The peers' threads take 0.6 s for such a job, beside 0.76 s of steps.
