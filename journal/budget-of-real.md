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
