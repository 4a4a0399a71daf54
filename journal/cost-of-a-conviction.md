# What a conviction costs

**Problem.** [Each fact remembered](rare-bugs.md) which pairs had voted below it, and was void once any such pair was convicted. Finished work is folded into one fact, so that voided every round so far.
With 600 liars among 30,000 peers, one batch in 2,500 has two voters who are later convicted, so every long job would start again and again. The aim is that convictions redo under 1% of all work.

## Options

| Option | Why not, or why |
|---|---|
| Exact pairs at any size | I first blamed the 8 KiB of marks, past which a host counted as checked by anyone. But 30 peers, whose marks are exact, still redid 31% of a job. In a long job every pair has met |
| Keep every item, and check only the convicts' again | The only way to redo exactly their steps. A third peer must keep each item and its inputs for the whole job, about 1.8 GB a core each week by a rough estimate, and the chain of those peers breaks every night. Not built |
| Keep pairs only for recent work | Needs a cost on every fact, and protects against nothing that the next row does not |
| **Convictions void nothing that is folded. Only an outbreak does** | Chosen |

A certificate is false only if its voters gave the *same* wrong answer. Two convictions are no evidence of that, and a [specimen](bugs-in-large-jobs.md) tests for exactly that.
The pairs predate outbreaks, and had become a second, blunter mechanism for the same danger. They are gone at f >= 1.

**What that gives up.** Two plotters who sign one false fact, and are later convicted of *different* lies, used to have it redone, and now do not. Plots could always win by telling no other lie.
So can a pair whose bug shows in this job only where they check each other, and who are caught in another job. That is the floor of the model, which never counted on this rescue.

Three things make up for the rest of what the pairs did.
- A specimen lasts as long as the shunning, and whoever hosts a task of the job runs it. So the convict's partner is caught when it comes back after days.
- A fact lists 64 of its voters, for the keepers' [roll call](quarantine.md).
- `quarry result` warns if f + 1 of those are shunned, and one of them was caught after the end.

**The roll call would have brought the cost back.** As first built, it redid a small job if any certificate might have no tested voter. Earlier convicts never pass a specimen, and nor does one sleeping laptop.
Now a wrong answer of its own clears a machine of the convict's bug, and a tenth of the voters may stay untested. If 2% of machines share a bug, a lone conviction hides a false certificate with
a chance of about 1% times the untested share, so a tenth gives 0.1%. The aim of 0.5% leaves 0.13% above the floor. This is arithmetic.

## Two liars who agree

An outbreak still redoes the job so far, once. Two workers of a job who give one false answer cannot be told from a shared bug: in a crew of 150, a bug that 2% have *is* three machines.
What could be removed is the outbreak that a stranger proves. Every peer of the grid ran the specimens of a job of under 1 MiB, so any two liars of one kind, such as those who say true for false, found each other.
Now about 128 strangers do, who find a bug that 2% share 92 times in 100.

By arithmetic, for 200 week-long jobs on 30,000 peers: two of the lab's 38 kinds of lie agree by their nature, which is 32 convictions a week. Another of the same kind is among a crew of 150 with a chance of 7%, and among
the strangers with 6%, for a third of the jobs. Each outbreak costs half a job. That is 0.7% of the grid's work, and was 3.1% when all strangers ran it. **It is not simulated, and 600 liars who all agree would double nearly every long job.**

## Simulated

Four liars begin 70 or 80 s apart, in a job of 40 rounds with tasks of 2 s. One seed each.

| Peers | Design | Seconds | Redone for convictions | All work over the sequential |
|---|---|---|---|---|
| 200 | no liars | 366 | 0 | 2.00 |
| 200 | pairs | 598 | 56% | 3.21 |
| 200 | now | 381 | 0 | 2.08 |
| 30 | pairs | 557 | 31% | 2.68 |

`CostOfAConvictionTest` holds the last case under 1%. What is left is panels, specimens, and the round that started on a liar's false hint, whose values really change.

Removing the pairs changed no outcome on 520 fresh seeds, run with and without them. With four agreeing liars among 40 peers, none of 120 jobs was wrong. With three faulty machines among 20,
the same 4 of 200 were wrong when a tenth of the tasks showed the bug, and the same 2 of 200 with a third. Nobody was caught in any of those, which is the floor.

## The two silent caps

At f = 0 nothing stands behind a host's unchecked parts, so facts still list those hosts, and a conviction still redoes the subtree. That list stopped at 32,768 hosts, and now at 131,072.
Proofs stopped at 1,024 for one researcher. They now stop at 2,048, which is 2% of 100,000, and the log says so with `lies_without_room`.
