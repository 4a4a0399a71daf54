# What a job's end waits for

**Problem.** [Screening](bugs-in-large-jobs.md) undoes a shared bug once a second faulty machine fails the specimen. Three gaps still gave wrong values at f = 1:

1. A backup overtook a disputed task, and the job ended [while its panel still sat](bugs/dropped-dissent.md).
2. The other faulty machines were [cut off just after the conviction](breaking-0.4.md), so nobody seconded it.
3. An item of over 1 MiB did not fit in a bulletin, and gave no specimen.

The first two have one shape. The root's holder waited for a fixed time, and took silence for good news. Now each keeper holds the outcome (`work/Quarantine`), and waits for evidence.
That one class replaces the holder's wait and the keepers' wait for audits at f = 0.

## Disputes

| Option | Result |
|---|---|
| The lease that auditors send at f = 0 | Built first. Any member could hold any job with it. In the test of the split, the convict's own panel made the proof on the far side, the lease ran out, and the value was wrong |
| A notice with the two votes, open until a party is shunned; the keepers ask its senders to call a panel | Cured both tests. A sweep with the split just after the *dissent* was still wrong in 3 of its first 4 rows: both parties were cut off, and nobody else had the item |
| **... and the notice carries the item, up to 32 KiB, so that keepers can judge it** | Chosen |

Both parties send the notice, once, and so does each panel member that differs. That also catches a lying host that never calls a panel on a long item, which its checker does only by chance.
A panel that the keepers asked for can fail no job.

## The roll call

With the false voters destroyed and the other faulty machines cut off, a shared bug looks exactly like one liar and five sleepers. No wait can tell them apart, and a longer wait would only have passed the test.

| Option | Why not, or why |
|---|---|
| Wait until the absent are back | A destroyed machine holds the job for ever |
| Count as liars those whom the list of members calls dead | A peer no longer hears of every laptop, and a verdict can take longer than the wait |
| Redo the job after any conviction | 600 liars would double every long job |
| **Ask the voters. If some certificate may have none who has passed, redo a small job** | Chosen. With a lone liar and everyone there, the job ends as soon as they have answered |

A fact lists the machines that voted below it. [A later change](cost-of-a-conviction.md) made that a sample of 64, of whom a tenth may stay untested. Two keepers' signed alarms then count as an outbreak, so the redo needed no new code.
*Small* is ten hours of CPU. At one conviction in 17 minutes, that is at most 35 cores of a grid of 30,000 peers, by arithmetic. A larger job waits 1% of its age for the absent, and then ends.

**Three mistakes on the way.**
- I timed the waits by how long a keeper had held the root. One that had just got its seat gave up first, proposed the outcome, and the others voted for it. All now go by the job's date, and a keeper that is holding votes for no outcome.
- A liar's made-up item took seconds in a job of 50 ms tasks, so nobody passed in time, and `LiarDelayTest` failed. A run that outlasts two of the job's steps now counts as passed.
- The wait for audits counted a step as at most a minute, which is too short for a panel on tasks of 150 s.

## Large items

Such a specimen names the peer that has the item. A holder serves three askers in two seconds, and refers the rest to those. Cutting it into bulletins would have sent megabytes to every peer for each liar.

## Simulated

Both expected failures of `OutbreakTest` pass, and its row with tasks of 150 s is back. On fresh seeds, with the checker left to the draw, none of 96 jobs with tasks of 2 s in which any two runs differed gave a wrong value.
Nor did 12 with tasks of 30 s. In 20 of the 96 the convict was the only faulty machine left, and in 16 the others were cut off for good, 0 to 5 s after the first dissent.
With six of twenty peers faulty, a panel sometimes splits and the job fails as unrepeatable. The sweep allows that failure, and I did not count it.

## Two more wrong answers

Unrelated changes shifted the draws, and the test of the split failed. On 40 seeds, with a split that heals after a minute, six values were wrong. My sweep had only splits that outlast the job.

- **Faulty machines acquitted each other.** Cut off together, they failed the specimen, called a panel, and got no verdict. That counted as a pass, so they came back as screened hosts and certified a second false value.
  A peer with the convict's answer now passes only if its panel convicts the other side.
- **A proof got out, and its specimen did not,** since the finder was cut off between the two bulletins. The proof closed the dispute, and there was nothing to call the roll on. A keeper now makes the specimen from the notice's item.

In about one such split in fifteen, the four faulty machines make a panel of their own and convict an honest peer. I took that for the known limit of a panel of four. It gave wrong values too, and was [cured later](small-sides.md).

## What a liar can make of it

- A dispute that never ends holds a job for eight of its steps and 3.6 s. It takes a signed vote that differs from another member's, in that job. A liar who shows that vote only to the keepers, without the item, is not convicted.
- The list of voters is unsigned. A member who pads it, in a small job that has a conviction, could have that job done again, once. [An alarm now needs a confirmed voter](small-sides.md).
- Two plotters can sign alarms in any job that has a conviction, and neither is shunned. So alarms lapse when the job is 12 hours old.

## Runs that nobody compared

A host tells the keepers of a [run whose check is late](bugs/overtaken-runs-are-not-compared.md). At 3,000 peers such notices [held most jobs for minutes](thirty-thousand.md). A throwaway probe followed each in `fleet`, on 600 peers with seed 1, three minutes of load and a cut.
Over 95% are dropped again once their checks come. Of the honest ones that stayed, four in five were of hosts that never reported again, as when a laptop sleeps, and the others' drops were lost. At the end, every keeper ran every such item.

Now a keeper asks the host once it has had time for its check, and the host repeats a lost drop. Otherwise the keepers run the item while the job goes on, in an order that depends on the item, until f + 1 agree with it. One's word would not do, since it may lie.

| One run each | Seconds of items that keepers ran | The three longest holds, in seconds | Drain |
|---|---|---|---|
| Before | 3,144 | 29, 43, 111 | 453 s |
| A compared notice keeps its place | 468 | 36, 44, 63 | 356 s |
| **It frees its place, and early runs get a quarter of a keeper's cores** | 1,349 | 66, 295, 337 | 586 s |

The runs have different convictions, and the last has other changes too. So they show less work for the keepers, and no shorter drain at this size.
The second row bounded what a liar can make keepers run, but a member's third late run then held no end. That weakened the defence, so it was replaced.

The two long holds were each for one liar's notice of an item of over 32 KiB, which no keeper can run. That held a job for eight steps. [Keepers now fetch such an item](bugs/one-notice-holds-a-result-twice.md). Laptops that wake also tell of more runs during a hold, and each can add a step.
After those, a job with a conviction waits for its roll call, for up to 80 s here, and for a repair of 40 to 100 s. A liar who is caught during the repair brings both again.

## Still open

- A job of over ten CPU hours is wrong if every other faulty machine stays away from the conviction until the end.
- A faulty run that a backup overtakes before its check is never compared, and leaves no sign. That was the third seed of the test with tasks of 150 s.
- A keeper that restarts forgets its disputes. The others remember them.
