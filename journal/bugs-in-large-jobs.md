# A shared bug in a job of any size

**Problem.** [Specimens](rare-bugs.md) caught the machines that share a bug, but every peer fetched the job to run one, so a job of over 16 MiB gave none. With 600 of 30,000 peers faulty,
such a job was wrong up to 89% of the time by that entry's formula. The aim is at most 0.5%, for any number of faulty tasks.

**How it showed.** In `OutbreakTest`, two faulty machines certify a false value in a job of 17 MiB, and a third is caught later. Release 0.3.0 gave a wrong value in three of the four cases that were run on it.

## The floor

A faulty task gets a false certificate with a chance of p², and a dispute with 2p(1 - p). A job that has the first and never the second shows no sign at all. That is likeliest at 25 faulty tasks,
with 0.37%. So only 0.13% is left for everything else: one dispute must nearly always undo every false certificate in its job.

## Options

These are **modelled**, by `SharedBugModel`: wrong jobs at the worst number of faulty tasks, with all 30,000 peers in the job. A short job is one task long, and a long one 120.
*Absent* machines never run a specimen, since they sleep, have left or have dropped the data. The first three rows have 5,000 jobs a cell, and the last 100,000.

| Design | Long job | Short job | Long, a fifth absent | Short, a fifth absent |
|---|---|---|---|---|
| No specimens, as for large jobs before | 87% | 97% | 87% | 97% |
| Specimens where the data is | the floor | 97% | 41% | 97% |
| ... and the end waits for them | the floor | the floor | 41% | 60% |
| **... and an outbreak voids what is not screened** | 0.37% | 0.37% | 0.37% | 0.37% |

I began with the second row, and expected it to be enough. It is also what small jobs had, so **they missed the aim too**. Redoing needs *both* voters of *every* false certificate to be convicted, and laptops sleep.
The last row needs just *one* more faulty machine to answer, out of all that have the data. The number of faulty tasks barely matters beyond that: 0.18% at 5, 0.37% at 25, 0.17% at 70, 0.02% at 150, and none seen from 400 to a million.

Over jobs of 4 to 30,000 peers and 1 to 100,000 task lengths, the worst of 236 cells was still 0.37% with half the peers absent. **With four fifths absent it was 0.69%**, in a job of 200 peers.

| Not built | Why not |
|---|---|
| Void the job's work at the first conviction | One liar could double any job, and 600 liars every long one |
| Void only what the peers who stay silent have signed | A folded subtree keeps no items, so it is redone whole. With a tenth asleep, nearly any subtree of 30 hosts has one |
| Raise f after a conviction | At f = 2, 15,000 faulty tasks still give 0.12 false certificates |
| Ask 400 drawn peers to run the item | They would fetch the job. Drawing among those who say that they have it lets liars pick themselves |
| Pass the item from peer to peer, not on the board | It would lift the limit of 1 MiB on an item, but needs its own protocol for crowds. Bodies and values travel as payloads, so only a join of very many parts is that large |

## What it costs, and what a liar can make of it

- **An outbreak redoes the job's work so far, once.** The mark is one bit, so a second outbreak voids nothing. In a large grid that is no more than before, by arithmetic: 1 batch in 2,500 has two faulty voters,
  so every larger subtree was redone once they were convicted. In a small grid it is more. A conviction alone redoes nothing new.
- **It takes two members**, as one cannot second itself. The second signs without a panel, which saves two task lengths of waiting. Nobody is convicted but by a fresh panel, drawn as ever.
- **Shunned peers run specimens too.** If most tasks are faulty, all are convicted at once but the pair who checked each other.
- **A lie near the end** adds 2 s and two task lengths. I first chose 4 s and four lengths, by the item's own time. `LiarDelayTest` then failed: a liar made up an item of several seconds for a job of 50 ms tasks, and added
  16.8 s where the bound is 7.4. Now the job's own steps bound both the wait and the time that a specimen may take from other work, and it adds 4.7 s, against 4.5 before.
- **The ration is by chance.** With a hard limit, one decoy would have every peer resting at the same moment. The first two minutes or so are free, and each further unpaid run halves the chance of the next.
- A specimen first expired an hour after the lie. With tasks of ten minutes the panel took longer than that, and the job was wrong. The hour now counts from the proof.

## Disputes that fail a job

With a fifth of the peers faulty, the jobs that still went wrong had failed as unrepeatable. I took that for an effect of the share, but worked it out for 2%: one dispute in 350,000 draws six who agree.
If every task is faulty, 600 machines can each be in some 25 disputes before they are shunned, which gives 4%. From 768 peers on it now takes nine, which gives 0.002%. Both are modelled.

## The two caps

Sources stop at 32,768 hosts, and proofs at 1,024 for one researcher. An outbreak depends on neither: it carries its own proof, and the mark is one bit. A machine that a panel outvotes on the specimen is not screened, whether or not its proof found room.
So the caps now matter only for a bug that does not repeat on the same task.

## Simulated

`RareBug` ran whole peers with tasks of 5 s, and far more faulty machines than 2%, so that a rate shows at all. Nobody sleeps in these runs. Nothing was simulated at 30,000 peers.
Release 0.3.0 had 17 MiB of input. The new code had 2 MiB, which takes the same path, but for 100 of the second row's seeds with 17.

| Peers, faulty, tasks, of which faulty | 0.3.0 | Its model | Now | Its model | All work over the sequential |
|---|---|---|---|---|---|
| 20, 3, 40, a tenth | not run | 4.9% | 12 of 400 | 2.1% | now 3.9 |
| 20, 3, 40, a third | 13 of 200 | 8.4% | 0 of 400 | 0.5% | from 2.7 to 5.1 |
| 100, 5, 100, half | 2 of 40 | 6.0% | 0 of 100 | 0.1% | from 2.8 to 6.5 |

Each count is within chance of its model. **No job in which anyone was caught went wrong**, and 750 had an outbreak: all 12 are the floor. These jobs are two to four tasks long, so the redo is nearly the whole job,
and a specimen and its panels weigh much.

`OutbreakTest` has the false voters destroyed before the conviction, the conviction at 93% of the job, tasks of 2 to 150 s, and payloads. Tasks of ten minutes were run once by hand, before the wait was shortened.
On real processes, `LargeJobOutbreakTest` has two agreeing liars among ten peers and an input of 20 MiB. The outbreak was proven 7 s after the first conviction, on a crowded machine, and the value was right.

## Not covered

The model takes draws to be uniform, and the bug to repeat on the same task. It leaves out liars who work beside the bug: a decoy in the same ten seconds hides a true specimen.
Two jobs that share one of the board's 128 places displace each other's specimens.
