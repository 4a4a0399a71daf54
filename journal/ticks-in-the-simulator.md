# Ticks in the simulator, and predicting the fall of 0.5.0

**The problem.** Real peers put all periodic work on multiples of its period in Unix time ([one beat](waking-and-warming.md)). The simulator's clock did not, so each simulated peer ticked at its own phase,
and no test could see a herd.

## What the beat does to the tests

With the beat in every world, 12 of 1,844 tests of `sim` changed their verdict. Eleven did so again on the next commits. `-Dquarry.sim.beat=true` repeats them.

| Test | What it shows | Cause |
|---|---|---|
| `UnequalMembersTest`, `FairSharesTest` | a researcher with four shares gets 2.7, and another under 0.8 of theirs | **the beat**; see below |
| `LongStormTest`, seed 4 | two saved jobs are dropped by all keepers with no end | not the beat: 5 of the seeds 0 to 59 fail without it. See below |
| `SlowLinksTest.butNotForOnesThatAreSilent` | an upload ends as unknown | not traced |
| `BulletinsTest.aStreamOfNewsIsOfferedInBatches` | a peer lacks an item when all have the last one | not traced |
| `LaptopsTest.aChangeOfAddressKeepsTheLoans` | one loan is lost | not traced |
| `RingTest`, seed 1 | two peers wait for each other | not traced |
| `UnrepeatableTest.aJobWithTwoAnswersFails` | one seed of 20 ends with a value | not traced |
| `OutbreakTest`: `aRunThatABackupOvertookIsCompared`, seed 3, and `aSpecimenWhoseFuelWasLowered...` | no conviction comes | not traced |
| `KnownDropsTest.andAlsoAmidBulk` | an expected failure passes | not traced |
| `LastTriesTest`, 500 leaves | no end in 900 s; only on the first of the two commits | not traced |

**The census has a herd on real peers.** All reports reach a board within milliseconds. It adds them up when the first comes and keeps that sum for 100 ms, so every peer is told figures that are a whole period old, and all act on them at once.
That reading of the code fits this experiment. It is the load of `UnequalMembersTest`, and the figure is the cores of a researcher with four shares, in shares:

| Reports of busy peers | 16 peers, 12 seeds: mean; least | 64 peers and 6 researchers, 6 seeds |
|---|---|---|
| no beat anywhere | 3.75; 3.22 | 2.91; 2.26 |
| on the beat, as on real peers | 3.62; 2.74 | 2.34; 1.73 |
| on a beat of the peer's own monotonic clock, and all else on the common one | 3.79; 3.61 | 2.84; 1.97 |

The third row is one line in `BoardReporter.report`. It was not landed, since what it costs real peers in wake-ups was not measured.

**The long storm.** It looked like a lost job: the keepers dropped the record one by one, and no end ever reached a disk. But all seven jobs of the six failing seeds had an overdue cancellation by their owner.
[The rule](../docs/protocol/keepers.md#without-a-quorum) is that such a job is dropped after the retention, which is 20 to 60 s in this test. So the test asks for more than is promised, and passes by its seeds.

## What was chosen

The runs that give figures keep the beat: `fleet`, `lab predict` and the lab's scripts. Tests and the other scenarios do not yet. Turning it on for all would have left eleven tests failing, and easing them was no option.
Once they pass, `World.keepsBeat` should go.

## Would the simulator have predicted the fall?

`lab predict real --peers 16 --tasks compute`, with the beat and with 0.5.0's scheduling, on the seeds 1, 2 and 3. Only the cost of a worker's start differs.

| A start, core-seconds | Goodput | Median slowdown | Workers started | Real processes, on other seeds |
|---|---|---|---|---|
| 0: one worker for all, as in 0.4.0 | 0.375, 0.386, 0.365 | 4.6, 2.9, 2.9 | | 0.44 to 0.50; 3.6 |
| 3, as in 0.5.0 | 0.286, 0.287, 0.270 | 10.9, 9.5, 9.8 | 131, 145, 167 | 0.34 to 0.36; 9.4 |
| 0.5 | 0.370, 0.371, 0.367 | 6.3, 3.9, 3.8 | 124, 139, 167 | |

**Yes.** It predicts a fall of 25%, which is what real processes showed, and nearly their slowdowns. Its level is a fifth too low in both rows, which was not traced. So it can compare two designs, but its goodput is no forecast.
