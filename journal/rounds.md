# Rounds across campuses, and their shares

**The problem.** On 256 real cores in four sites, 20 rounds of 128 tasks of 500 ms took 31 s and such a stencil 35 s, where 10 is ideal. A mix of 266 short jobs reached a goodput of 0.25. In `fleet`, jobs in rounds had the least of their shares.

**The method.** All figures are simulated, at f = 1, on the grid of `lab sim graphs` with starts of 0.6 s and the beat on. A pair of times is a researcher's first job, on cold peers, and the same job again 5 s later.
Other changes landed meanwhile, so only rows of one table can be compared. Real processes ran only as eight peers with no delays, where rounds and a stencil gave the right values.

## One round, hop by hop

Values go ahead of their certificates, so only the last round waits for a check. Running the check beside the first run would gain half a second in all, and was not built.

On 64 peers of four cores, the root's holder has everyone's pledges. A round takes 640 ms:

| | ms |
|---|---|
| The last value comes from the farthest site | 40 |
| The join runs, and the ranges are split | 5 |
| The holder sends 124 loans | 55 |
| The last loan travels | 40 |
| The task runs | 500 |

Twenty of those are 12.8 s. The start adds 0.6 s, the last checks and the keepers' decision 1.4 s, a hand-over of the root 0.5 s, and ticks that fall into a barrier 0.8 s. **So 13 s is below this design's floor of 14.8.**
The simulator does not reproduce the real 31 s on such peers. It charges no core for a peer's own threads, and its cores do not slow each other down.

On 256 peers of one core it does come near the real times. Only the 32 peers that the root had called were pledged, and every other task took an offer, a request and a loan.

| 256 peers of one core, seeds 21 and 22, s | Stencil | Rounds |
|---|---|---|
| Before | 26.2, 25.8; 27.2, 25.4 | 29.5, 23.4; 27.9, 23.3 |
| A result pledges its core to any lender, and a spare worker starts later | 21.5, 21.6; 22.9, 21.6 | |
| And a lender of many loans skips their first renewal | 21.4, 19.4; 22.0, 20.5 | |
| And the root's holder splits the whole join (`9f28499b`, taken out again) | | 30.8, 27.5; 32.9, 26.4 |
| As it is now, with hosts as checkers | 20.0, 19.8; 20.8, 18.6 | 29.1, 25.1; 28.8, 22.2 |
| *64 peers of four cores, as it is now* | 14.5, 13.9; 14.3, 13.4 | 17.0, 16.3; 16.8, 16.0 |

**The stencil gained a quarter, and the rounds nothing.** What is left:

- **The lender's thread.** It had ten messages for each task: the loan, the value, the certificate, a release, a renewal, its report, the value again, a pledge, and a bid for a check with its answer. At 450 µs each they take longer than the round.
- **Routine hand-overs.** Four in a run cost a star of 128 loans 0.5 to 1.5 s each, for the ledger, the dials and the adoptions. With hand-overs switched off, the stencil took 16.4 and 15.8 s in place of 21.7 and 19.0. They bound a liar's delay, so they stay.
- **Tasks with no pledge.** Runs and checks need every core. In a tree of ranges, half the tasks leave within 60 ms, and about a tenth find their last holder busy with a check. Those wait 250 to 450 ms for a stranger, and the round waits for them.
- **A spare worker** used to start in the gap between two rounds, and delayed that peer's next task by 0.6 s. It now waits 3 s while a job is open there. That took cold rounds from 25.5 to 22.3 s, as a star with no hand-overs.

These gained nothing for the rounds, on one or two seeds each: checks that always pause for a loan (the stencil lost 2.5 s), holders that bid high for checks, checks that start 200 ms late, calling all 255 peers,
a tree of two levels, giving ranges to the peers with most pledges, and three offers for each task.

## The mix of short jobs

266 jobs of seven shapes, with 20,500 s of work, came from six researchers within a minute. This is before hosts checked each other.

| Of the core time, from the first job to the last end | 64 peers of four cores | 256 of one |
|---|---|---|
| **Goodput** | 0.438 | 0.403 |
| Loading jobs and starting workers | 0.097 | 0.133 |
| Idle | 0.026 | 0.062 |
| Repeated or abandoned | 0.002 | 0.005 |
| Peers that load each job | 49 | 97 |

**The real 0.25 was not reproduced.** The largest loss that the simulator sees is that a job of 77 s is loaded by up to 97 peers. A real load also means cold code, and the peers' messages would take another 6% of the cores.

| 60 such jobs on 80 peers, one seed | Loads for loans; for checks | Goodput | Median job under 10 s |
|---|---|---|---|
| Before | 1,211; 1,277 | 0.421 | 14.5 s |
| With no circles | 789; 1,466 | 0.426 | 10.6 s |
| A researcher's hosts check each other | 995; 1,010 | 0.432 | 19.3 s |
| And a host draws first from the peers that it knows to have that job | 1,259; 357 | 0.439 | 12.5 s |

The last row is a prototype, and is what to build next. It needs the odds against a shared bug to be worked out again.

## Shares

Two jobs in rounds of about a minute ran beside two trees, on 60 peers of two cores, for 200 s. Tasks took up to 30 s.

| Cores over an equal share, seed 1 | The two jobs in rounds |
|---|---|
| Before | 0.62, 0.63 |
| A long step of a researcher who is owed cores pauses for no check | 0.76, 0.63 |
| **And claims quicken fourfold as a debt lasts** | 0.80, 0.71; on seed 2, 0.84, 0.72 |
| In place of that, claims in step with the ready tasks | 0.79, 0.75, with five times the claims |

I guessed that the job won its cores back too slowly, but six times the claims alone changed little. **The tail was twice as long as its longest task:** a step of 29 s took 60.
A long step pauses for any much shorter check, and so its peer won every bid. The first two changes were measured with one more rule, on which step pauses, which made no clear difference and was left out.

In `lab sim fleet --peers 200 --duration 3m --without drain --seed 1`, the poorest job had 0.45 before, 0.42 with these changes and hosts as checkers, and 0.63 once warrants had landed too.
Jobs in rounds had 0.69, 0.64 and 0.67 on average, so **no gain shows there.** In the last run one such job stayed at 30 to 43 cores for a minute, where a share was about 65, with up to 400 ready tasks on a dozen peers or fewer.
Strangers get only a quarter of the claims, and a peer that holds tasks but runs none sends no claim above half a share. The next thing to try is a claim for each eight ready tasks, from such peers too.

Shares with a memory were not tried again: [they once doubled the code loads](fair-shares.md#a-census-with-a-memory).

## What each mechanism buys

Seconds for the second job, on one seed, with one mechanism off at a time. The first five are on 64 peers of four cores, and the last two on 16 of one.

| Off | Rounds, 128 × 20 of 50 ms | Stencil, the same | Stencil, 1,024 × 8 of 50 ms | A wide join of 2,048 | A tree of 2,048 | Stencil, 32 × 100 of 5 ms | Rounds, 32 × 50 of 5 ms |
|---|---|---|---|---|---|---|---|
| Nothing | 5.3 | 5.1 | 5.8 | 2.5 | 2.7 | 2.9 | 2.1 |
| Tiles | 6.5 | 7.1 | **19.5** | 2.5 | 2.7 | 4.4 | 2.5 |
| Tiles, and all messages cost a quarter | 4.4 | 3.5 | 6.4 | 2.2 | 2.5 | 2.9 | 1.9 |
| Pledges and calls | 6.6 | **10.4** | **10.8** | 2.9 | 3.2 | 3.5 | 3.6 |
| Calls | 7.5 | 5.1 | 7.4 | 3.0 | 3.2 | 3.1 | 3.7 |
| Splitting ranges at the holder | 6.2 | 5.1 | 5.8 | 2.5 | 2.7 | 2.9 | 3.0 |
| Checks that pause for a loan | 5.5 | 4.9 | 7.1 | 2.3 | 2.7 | 3.0 | 2.8 |
| Unhurried loans | 5.5 | 5.3 | 5.2 | 2.5 | 2.7 | 3.9 | 2.9 |

A steal already takes one task for each idle core. A steal of more was not built. The third row bounds it from above, since it also cheapens every message that cannot be shared, and the simulator charges nothing for each task of a graph.
That bound about ties with tiles. Unhurried loans pay only below the 50 ms that tasks usually take, so they are the first to delete.

| Also off | Cost |
|---|---|
| Circles | In a full grid of 80, a job of 16 s beside its researcher's large one took 22 to 53 s in place of 9 to 18 |
| A change of turn by chance | On four machines, shares fell as low as 0 |
| Leaving a rich researcher | On 2,000 peers, a flooder kept 3.7 shares in place of 2.0 |
| Asking on a guess | Trees of 5 ms tasks took 2.3 and 2.5 s in place of 2.0 and 1.9 |

So nothing was deleted but the rules that moved pledges to a root's successor.
