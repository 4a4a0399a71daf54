# Voters who are away at the roll call

**Problem.** After a conviction the keepers [test a job's voters](quarantine.md). If over a tenth were untested, the job waited a quarter of its age and was then done again.
`lab run real --peers 16 --seed 81723` so stalled for 24.6 s, also after [a first fix](bugs/voters-who-left.md). Among laptops a tenth is nearly always away.

## What the traces showed

The first fix was made from reading, and its seed was not run again. `lab predict real --seed 81723 --tasks wait` shows the stall in 20 s of wall time.

- **In `real` the keepers disagreed.** One of 18 voters had passed and then been replaced. Four keepers knew of its pass, and let the outcome go at once. Four did not, and any two can raise an alarm.
  With the convict that made two of 18, just over a tenth.
- **In `fleet` the voters were really away.** With 200 peers, seed 9104, five minutes and no inputs, four of a job's 33 voters slept. The job waited 124 s and ran again.
  That run repeated 7.9% of its work, and one with no alarm 2.2%.

## Options

| Option | Why not, or why |
|---|---|
| Redo only the steps whose voters are all untested | Finished work is folded, so only the absent ever had those items. [Keeping them elsewhere](cost-of-a-conviction.md) costs every job. Not built |
| List pairs of voters, and raise no alarm unless two untested ones have met | With 3 untested of 64, they have met in 77% of jobs of 1,000 batches, by arithmetic. It would save only the jobs that are cheap to redo. Not built |
| No alarms | The modelled bound does not count on them until half a crew is away. But two faulty machines that leave a grid of 20 would win, which `OutbreakTest` forbids |
| Signed passes, which any keeper can hand on | A signature and its certificates for each, where eight bytes do. Not built |
| **A keeper asks the others, and believes f + 1** | Chosen. It asks when it takes its seat or restarts, and in the roll call. One lying keeper can clear nobody |
| Count those who have passed as evidence | Built, and [taken back](#why-the-tenth-came-back) |
| **Count the wait from the conviction** | Chosen. Whoever has been away for a quarter of the job is not waited for again. A few steps remain, for those who are there |

## The share that may stay untested

The tenth came from a risk of 0.1%: a dispute hides a false certificate with a chance of about 1% times the untested share. That took for granted that no other faulty machine answers.
But each tested voter has the bug with a chance of 2%, and would then have proven an outbreak. So the risk has a further factor of 0.98 for each.
At the same 0.1%, 2 of 16 may stay untested, 5 of 33, and 16 of 64. For a rarer bug the risk is lower.

`SharedBugModel` has no alarms, so it shows what is lost below each limit. These are wrong jobs at the worst of 10, 25, 50 and 150 faulty tasks, with 200,000 jobs a cell, so about 0.01% is noise.

| Crew | Nobody absent | A tenth | The new limit |
|---|---|---|---|
| 16 | 0.03% | 0.04% | 0.04% |
| 40 | 0.11% | 0.13% | 0.12% |
| 64 | 0.17% | 0.16% | 0.16% |
| 200 | 0.26% | 0.26% | 0.26% |

**What it gives up.** Both take machines to be away by chance. If the faulty ones leave *together*, as one lab's would, up to a quarter of a large job's voters could so go unnoticed.

## Why the tenth came back

A second reader tested that case. Of 60 simulated peers, three share a bug. Two certify a false value and leave with some sound peers, and the third is then convicted.

| Sound peers that leave too | Seeds | With the laxer rule | With a tenth |
|---|---|---|---|
| 0 | 1 | wrong | wrong |
| 8 | 1 to 3 | **wrong** | right |
| 20 | 1 | right | right |

So the laxer rule bought time with right answers, and "Let only a tenth of the voters stay untested again" removed it. Seed 81723 of `real` did not need it: with a tenth it takes 66 s, at a goodput of 0.439.
More jobs of `fleet` will be done again, which was not measured. The first row is a known issue, and a test in `OutbreakTest` that is expected to fail.

Nor is the risk always lower for a rarer bug. With n voters tested it peaks at a share of 1 / (n + 1), which is under 2% from n = 50 on.

## Gains

All are simulated, and single runs. They include the laxer rule, and the three changes were not measured apart.

| Run | Before | After |
|---|---|---|
| `real`, seed 81723: seconds, and goodput | 96, 0.298 | 66, 0.436 |
| `fleet`, seed 9104: the wait for the absent, in seconds | 124 | 33 |
| The same: repeated work, and that for convictions | 7.9%, 3.0% | **7.7%, 2.9%** |

**That `fleet` run still has its alarm, and the shorter wait is why.** A sixth voter was awake, and had not passed after 33 s. Within the old wait it had, which the new limit would have allowed.

## Built, and left out

Peers who pass a specimen without having voted are evidence too. With them counted, by member, the same seed raised no alarm and repeated 4.2%, none of it for convictions.
That was one run, whose draws other changes had shifted. In a directed test with 5 of 20 voters untested and 55 passes, it cut the extra runs from 124% to 22%.

It changes a defence against wrong answers, and had no runs under random faults, so it is not in the release. A model's review also found two flaws.
Past 49 passes a bug that is rarer than 2% is the worst case, and from 114 on no alarm could ever sound. It needs that worst share in the formula, and a cap of a half on the untested.

## Other repeated work

| Simulated run | Repeated | Largest parts |
|---|---|---|
| `fleet`, 200 peers, a seed with no alarm | 2.2% | withdrawn checks 0.4%, steps with two hosts 0.4%, released loans 0.25% |
| The same, seed 9104 | 7.7% | the redo, and 1.0% for specimens |
| `real-calm`, one seed | 0.9% | steps with two hosts |
| `real`, five seeds | 4.1 to 5.8% | none over 1.4%. The gap to `real-calm` comes with the faults, the liar and the slow machines |
| `real`, seed 9202 | 12.6% | 4.3% for checks that followed the liar's own |

None of these was reduced.

## Still open

- On 16 peers, a convict and one voter who left before its conviction still get a job done again. That is exactly how a shared bug looks there.
- A pass that only one keeper remembers does not count at the others. After a blackout, none is remembered.
