# Where repeated work comes from

**The problem.** On 1,000 peers, `fleet` repeated 31% of its work in the simulator and 38% on real processes, and drained in 2,183 s and 1,035 s. The aims are 8% and 300 s.

**The method.** A throwaway probe wrote one line for each run of a step: who ran it, as what, and what cancelled it. A script took the first two runs of each leaf as needed, and gave each further run a cause.
All figures are simulated, and each is from one run. "Before" is `597da343`, which already had [checkpoints](checkpoints.md).

## By cause

In percent of the first runs and their checks, with the drain.

| Before | 1,000 peers, seed 61 | Seed 62, to 300 s into the drain | 300 peers, seed 61 | Seed 62 |
|---|---|---|---|---|
| Repairs after convictions | 15.0 | 1.4 | 3.8 | 0.8 |
| Specimens and panels | 2.9 | 1.4 | 1.1 | 0.6 |
| Hosted again for other reasons: other liars, lost ledgers, other cuts | 1.8 | 1.1 | 0.8 | 0.3 |
| Backups and orphans | 0.9 | 0.4 | 0.5 | 0.3 |
| Second and withdrawn checks | 0.7 | 0.7 | 0.7 | 0.6 |
| Liars' needless loans and checks | 0.7 | 1.2 | 0.2 | 0.2 |
| Work that sleepers had in hand, with the bell | 0.6 | 0.6 | 0.5 | 0.4 |
| **All** | **22.7** | **6.9** | **7.7** | **3.2** |
| The drain, in seconds | 630 | over 300 | 263 | 272 |

The books take a needless copy of a job for new work, since its tasks lie at another depth. So the report counts neither that as repeated, nor leaves it out of goodput. The table does count it.

**Churn and the bell are cheap by themselves.** They cost through convictions: a sleeper cannot pass a specimen, and it takes its items with it.

## What was changed

Each row is a directed test with and without that change alone, on the seeds from 1 on.

| Cause | Change | Without | With |
|---|---|---|---|
| A fact was unfolded if any two voters below it were untested. One item in nine was then missing, and all below that ran again | A fact counts if its untested voters [never signed together](who-signed-together.md) | 12, 17, 33% of a job redone | 5, 1, 17% |
| [A specimen starved](bugs/specimens-starve.md) on peers that had just come to the job | Its time follows the peer's longest item as that grows | 0 of 6 newcomers pass, three times | 6 of 6 |
| Keepers waited a quarter of the job's age for sleepers, after each conviction | They wait for as long as a repair would take | 133, 133, 134 s from proof to end | 36, 42, 44 s |
| A repair took the rounds one after another | Later rounds go ahead on the void facts' values | 80, 85, 84, 75 s | 29, 29, 28, 29 s |
| [A holder that gave a task back could hide its ledgers](bugs/holder-hides-its-ledgers.md) | The lender reads the homes anyway | 19, 0.1, 6% repeated | 0.01, 0.1, 0.01% |

**Pairs.** The rule is the same as before: no step may stand on untested voters alone. Unfolding found that out step by step, and the signed list of groups shows it at once.
A full or partial list shows nothing. The keepers' roll call still asks for all but f voters, so every job that was recalled still is.

**The wait.** A quarter of the age was chosen when an alarm cost the whole job. A repair now redoes about u² of it, where u is the untested share, so the wait is u² of the age.
An alarm is the stricter end of a roll call, so an earlier one gives nothing up. A job that may raise no more alarms waits as long as before, and that limit counts from the end of the old wait.

**Rounds.** A void value only lets waiting tasks fire. If a join could end on it, its holder would report that it only awaits checks, and could not hand over.

## The fleet afterwards

These builds also have the day's other changes, so every run has other convictions. The runs on 1,000 peers lack the change to rounds. The seeds are those that were traced, and so are not fresh. No job was wrong.

| Peers, seed | Repeated: before | After | The drain in seconds: before | After |
|---|---|---|---|---|
| 1,000, 61 | 22% | **10.0%** | 630 | **514** |
| 1,000, 62 | 7% when it was stopped | 4.8% | over 300 | 282 |
| 300, 61 | 7.7% | 5.5% | 263 | 252 |
| 300, 62 | 3.2% | **4.6%** | 272 | **303** |

So seed 61 misses both aims, and one small run got worse. In the first row two jobs stayed open for the last 345 s, which was not traced. In the bell and the minute after it, goodput on 1,000 peers stayed over 0.44.

## What failed, and wrong guesses

| Idea | What happened |
|---|---|
| Most repeats come from sleepers' lost work and from backups | Together they are about 1.5% |
| A specimen may run for an eighth of all that the peer has voted on | Built. In four traces it would have left 0.1 to 1.7% of the work with untested voters who were awake, against 0.3 to 4.4% for the longest item, and 7 to 13% before. It raises what a liar's specimen can cost, so it went |
| Later rounds going ahead, first version | On two seeds of four the repair took 237 and 398 s, not 150. A shortcut replaced the chain's head, which forgot what a later link had been told, and dropped all rounds after it |
| A peer that has slept for 30 s rests until a lender renews | Built for the case below. On 40 peers the woken ran 7 to 9 s of needless work with and without it, so it went |
| Copies of all items that stand for 20 s, not 120 | Not built. By estimate it adds 800 MB a day to each steady peer |
| Start a long step's check beside it | Not built. Rounds already go ahead on hints, so it saves only the job's last check, up to 40 s |

## What is left

- **Stale copies of a job.** Most of seed 61's repairs were of one job, whose result was being held. A liar and then a former holder of the root woke, and each filled the idle grid with the root's old tasks for about 12 s.
  The next repair redid over half of the job, with hardly an item missing. By my reading it adopted those holders, who had no item to unfold. I found no small case that shows it.
- **Items of untested sleepers.** A repair still redoes one to four times the steps whose voters are both untested.
- **Specimens.** In a grid of 1,000 nearly every peer meets each job, and so runs each of its specimens. One of 22 s cost 1.7% of a run on 300 peers.
- **The drain has a floor of about 260 s.** A job of eleven rounds has four or five left when the load ends, since it [gets two thirds of its share](fleet-traffic.md).
  On an idle grid a round takes 40 to 50 s: its longest leaf is 30 s, and some slow machine has one. The last check takes as long again.
