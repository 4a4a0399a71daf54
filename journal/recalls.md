# A conviction costs what it touched

**Problem.** After a conviction, no step may stand on voters who are all untested on the convict's task. The only remedy was to do the whole job again. One liar and one lost peer of twenty so took a job from 131 s to 284 s,
and any conviction in a job with 256 voters did the same. [Finished work is folded](cost-of-a-conviction.md) into one fact, and nobody kept its parts.

## What any design must pay

If a share u of the voters is untested, u² of the steps have no tested voter, and the rule demands that they run again. Anything above that is the design's own cost. It has two sources: how much is redone around each such step,
and what every job pays in advance so that its parts can be found.

## Options

The first seven were reckoned, and not built.

| Option | Why not, or why |
|---|---|
| List pairs of voters in each fact | It says whether a part is in doubt, and not how to redo it alone. One liar and one lost peer of twenty have met two times in three |
| Keepers hold the fact of each subtree of ten CPU minutes | A checker is drawn for each batch, so such a subtree has hundreds of pairs, and at u = 5% most are in doubt. Keepers would also see every subtree |
| Homes never drop a ledger's facts | No new traffic. But facts that are folded between two deposits are missed, so each doubted step costs about two steps at every level above it |
| Send every item to homes | Exact, and steady peers are always there. It adds about 1 GB a day to each of them, for all jobs, though few have a conviction |
| Voters walk the certificates, and one tested peer checks each doubted item again | Half the cost, and the root's fact stays. It needs a second recursive protocol with its own crashes, deadlines and liars |
| Each holder asks the voters itself, at each conviction | No keeper needs a list. It opens links between all pairs of a job's peers, and checkers need the same evidence |
| Test a sample of the voters | It gives up the rule |
| **Voters keep their items, and the job's own recovery unfolds void facts** | Chosen |

## The design

There is one rule. Once a specimen is **recalled**, a fact counts only if all but f of its own voters, and all but f of those that it lists below it, have passed. A fact with a full list does not count.
A fact whose voters have passed, and were given only facts that count, is marked with the specimen's name, and counts whatever it lists.

- **Who has passed** is the keepers' word. An alarm now lists the machines that its keeper knows to have passed, and a machine counts if f + 1 alarms list it.
- **Parts are found through the votes.** A vote names its item by hash, and an item holds the facts below it. Both voters have that item anyway, so they keep it, at no cost in traffic. An item that stands for two CPU minutes also goes to two steady peers.
- **The repair is an ordinary recovery.** The keepers lend the root again, with the place of its item. Its holder puts the item's facts in its store, and finds some void. Those tasks are unfolded in turn, here or by thieves.
  Folding items hold next to no work, since a heavy step has a certificate of its own. So only the doubted steps run again, and no pairs are needed.
- **A graph's fact carries its cut.** If its voters are gone, the step runs again and still finds the same children.

A proven second machine is no longer a special case. It just does not pass. So the outbreak's proof, the second outbreak, their counts in votes, and three of the four stores of specimens are gone.
Any number of bugs can be undone in one job, where two could.

## Bounds, at 50 million tasks and 30,000 peers

| | Bound |
|---|---|
| A fact | 256 voters as before, 24 names of 8 bytes, and a cut of 256 bytes |
| A voter | 8 MiB of its own items, the oldest giving way |
| A keeper | 4 bytes for each pass, up to 32,000 for each specimen. In a large grid only 2f + 2 keepers hear each pass. None sees a task |
| Repairs | One for all the specimens that are known at an end. Absent voters bring no more once the job is twice as old as at the first |
| Specimens | 16 for a job. 600 liars are convicted at most twice each, so 200 jobs get six on average |

**A job that meets 16 convicts is still done again whole.** A job alone on the grid could meet all 600. Testing 30,000 voters on 600 items of 2 s takes 20 minutes of each machine, which is about as long as such a job, so no design that keeps the rule does much better there.

## Simulated

All on `Fleet.uniform`, with leaves of 2 s, and a liar that begins after 60 s. The honest peers are lost for good after 40 s. The first row's 0.5.0 is the mean of three seeds.

| Job | Peers, lost | Seconds in 0.5.0 | Now | Redone, of first runs and checks |
|---|---|---|---|---|
| A tree of 600 leaves | 20, 1 | 284, and 131 with none lost | 137, 150, 150 | 0, 0.3%, 0.5% |
| Wide rounds, 600 leaves | 20, 1 | not run | 168, 187 | 0, 0.2% |
| A tree of 9,000 leaves | 300, 15 | not run; a full list always meant a redo | 147 | 0.2% |

What is left of the delay is the roll call's wait, the unfolding, and one step with its check. The last job unfolded 184 items, and missed 3.

`RareBug` ran on the same seeds in both, with tasks of 5 s and 2 MiB of input. No job in which anyone was caught went wrong.

| Peers, faulty, tasks, of which faulty | Jobs | Wrong in 0.5.0 | Now | All work over the sequential |
|---|---|---|---|---|
| 20, 3, 40, a tenth | 200 | 6 | 6 | from 4.5 to 3.1 |
| 20, 3, 40, a third | 200 | 1 | 1 | from 6.1 to 4.1 |
| 100, 5, 100, half | 30 | 0 | 0 | from 7.3 to 6.5 |
| 60, 6, 720, a fortieth | 30 | 0 | 0 | from 3.5 to 2.3 |

`fleet` ran with 150 peers and six minutes of load, without `inputs`, `wasters`, `code` and `nat`, on the commit before and on this one. Its laptops sleep, and it has its bell. No job was wrong.

| Seed | Redone after convictions: before | Now | Drain in seconds: before | Now |
|---|---|---|---|---|
| 1 | 34.8% | 0.35% | 257 | 170 |
| 2 | 0 | 0 | 156 | 151 |
| 3 | 24.5% | 1.2% | 538 | 256 |

The aim of 0.5% is met on two seeds and missed on the third, which was not traced. On seed 2, copies of items were 3% of all traffic. The busiest volunteer's traffic was higher in two of the three, up to twice, which was not traced either.
The whole `fleet` was not run again, and nothing with over 300 peers, so the table of bounds is arithmetic.

The tests of shared bugs ran on fresh seeds too: 180 cases, and seven more of at least 20 seeds each, with no wrong value. `chaos-all` passed 152 fresh seeds on 14 peers, of which 15 had alarms.

## Three alarms

At first f + 1 alarms made a recall, and up to f more could improve its list. A lying keeper told one honest keeper that it had failed the test, which made that one raise an early alarm, and added its own with no passes.
Nobody else raised an alarm after that, since the specimen was already recalled. On 20 peers 48% of the job was done again.

A recall now takes exactly 2f + 1 alarms, which replaces the two thresholds. The same liar then costs under 10%, whether it deceives one keeper, two or all. A proof of the failed test was the other option, but a liar can always give a wrong answer on purpose.
I first took it as the price that a job with two keepers left could raise no recall. That broke the promise that a stranded job gives its value, as `chaos-all` showed on the seed 7001.
So a keeper now signs that its alarm is overdue once it has waited in vain for the others, and f + 1 such alarms are enough.

My first test delayed all alarms but the liar's and one honest one, and passed without the change. Every other keeper still had its own alarm as a third.

## What is left

- **The code is no smaller.** The aim was to shrink it. Outbreaks and the spare stores went, but keeping and unfolding items is new, and `core` gained about 450 lines.
  Disputes, large items and the screen of finished parts are most of the rest, and each holds a test in which a shared bug would win without it.
- **An item is missed when both its voters are away,** and all the work below it is then done again, up to two CPU minutes. If a fifth of the voters sleep at the job's end, that is one item in 25 at each level.
  Voters could send their items to steady peers as they pass a specimen. That would double the traffic of checks in every job with a conviction, and was not built.
- **One case is given up.** A proven second machine used to void everything, whoever had passed. Now a false voter that was mended before the test keeps its false step.
  The same would have held for one whose run was merely slow, which counted as a pass. That no longer counts once any machine has failed.
- A restart loses a peer's items, so a recall after a blackout redoes the job.
- A long chain of rounds is unfolded from its end, one item at a time. Its doubted steps ran again one round after another, until [a later change](repeated-work.md).
