# Who signed together

**Problem.** A fact listed its voters, but not who had checked whom. That was wrong in both directions.
A false step [stood if its two signers were caught in another job](bugs/convicted-in-another-job.md), since only a specimen of the job itself led to a repair.
And a right result was withheld once any two of its voters were convicted, which with 2% of liars is most large jobs.

**The rule.** A step can be false only if all of its signers lied. So each fact lists the groups that signed the facts below it, under its voters' signatures.
An outcome with a group of convicts is repaired, and an ended one is withheld. Nothing else is.

[Pairs were taken out once](cost-of-a-conviction.md), because a void fact then cost the whole job. [Unfolding](recalls.md) has since made that cheap.

## The list

| Option | Why not, or why |
|---|---|
| A Bloom filter of pairs | 600 convicts make 180,000 pairs to try. A false match stays after the repair, so the job would never end |
| A bitmap of who has met whom | At f = 2, three convicts who have met in twos look like a group, with the same effect |
| **A table of members, and groups of indexes** | Exact. 8 bytes a member, and 2 to 4 a pair |

It stops at 512 members and 2,048 groups, which is about 12 KB, as much as the list of voters. A larger job's other groups are left out.
Taking a full list for a doubt would withhold every large job, and the promise excuses those who agree on one task.
The list rides as an extra entry among the voters. I first gave it a field of its own, but keepers of 0.6.0 drop what they do not know, which would have broken the voters' signatures.

## When to repair

Four liars among 30 peers, who begin 70 s apart after honest work, in a job of 9,600 s of runs and checks. One seed each.

| When | Redone in a job in rounds | In wide rounds | With a lost voter too |
|---|---|---|---|
| At each conviction | 1,706 s | 298 s | 292 and 302 s |
| **Once, when the job has an outcome** | under 96 s | under 96 s | 36 s in wide rounds, where recalls alone took 16 s |

I built the first because it needed no new state: a void fact is simply void everywhere. It seems to lose the round in progress each time, since the root goes back to an early round. I did not trace that further.
Now holders build on such a fact until a loan tells them of a repair, by naming an item to unfold.

At first the gate voided the outcome before the roll call, and a recall then had it repaired a second time. Waiting for the roll call saved 11 s of 490.

**What it gives up.** A false value is built on until the end, so all later rounds of such a job run twice.
Convicts count only where they are shunned. One researcher's proof alone does nothing in another's jobs, since an author might frame honest peers.

## In `fleet`

150 peers with three liars and six minutes of load, without `inputs`, `code`, `nat` and `wasters`. No job was wrong or lost.

| Seed | Jobs | Withheld: before | Now | Redone after convictions: before | Now |
|---|---|---|---|---|---|
| 1 | 14 | 0 | 0 | 0.31% | 0.54% |
| 3 | 13 | 0 | 0 | 0.63% | 1.65% |

So few liars do not tell the two rules apart, and no larger fleet was run. The two builds also differ in other changes of that day. `ConvictedElsewhereTest` forces the case in which the rules differ.
