# On a small grid, a blackout with two lost disks stranded jobs

**How it showed.** `audit.promises --seed 587913484 --peers 7 --mix tricky blackout`, run by a model tester: two peers came back with new keys, and 2 of 103 jobs never ended.

**Cause.** A restarted keeper of five needs answers from three others, and only two were left.

**No rule for five keepers is safe.** A, B and C restart, and never hear from D and E. They would see the same if A, D and E had cancelled the job, A's disk were a backup, and D and E were cut off.
A rule that ends the job in the first case gives it a second end in the other, with only one backup. A new machine of D's member proves nothing, since a member may have two.

**Fix.** If a sixth member is online, the job gets a sixth seat and a quorum of four. Three answers still meet each quorum in one keeper (3 + 4 - 6, as 3 + 3 - 5), and four keepers are left to give them.
So the committee withstands one backup as before, and [not two](two-backups-on-five-keepers.md). When a keeper is lost and has no heir, a hand-over vacates its seat, which gives the old committee of five.
The seat is filled again when it can be. Four members get a fourth seat likewise. Seven seats with a quorum of five would also withstand two backups, but any three absent members would stop every job.

**Tests.** `LastFiveTest`, storms on six and seven members in `StormTest`, and `SPARE` in `scripts/model-check`. That search, of four seats and two views, is weak: it also passes with one answer too few, and three views did not finish in 100 s. The count above is the argument. The scenario above ended 115 of 115 jobs, in one run.

**Cost.** One more copy of each job. Four keepers must have room for its value, not three. Three of six that are lost unwarned at once always stop a job, where the third might have been no keeper.

**What stays open.** With five members online, or three, the proof above holds unless [the loss is noticed first](bare-quorum.md): `fiveMembersOutliveTwoLossesAndABlackout` is expected to fail, and `submit --resume` finishes such a job.
And the seat helps little under constant faults, when it is often vacant. These are the storms of 200 that stranded a job:

| Members | Most machines lost | Before | After |
|---|---|---|---|
| 4 | 1 | 37 | 36 |
| 6 or 7 | 1 | 0 | 0 |
| 6 | 2 | 6 | 6 |
| 7 | 2 | 5 | 3 |

`StormTest` was first written with four members too, and seed 3 failed in this way. It keeps only the second row.

**What failed.** An independent tester (a model) found [ways to lose or never get the seat](spare-seat-missing.md).
