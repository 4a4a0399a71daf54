# Slander keeps an honest peer from work

**Found** by tracing the longest wait of `lab sim fleet --peers 200 --duration 3m --seed 70312`, which is 5.4 s.

**How it showed.** Late in the drain, one job had 500 ready tasks. Two honest laptops asked a dozen of its lenders in turn, and each refused them. No lender had barred either of them itself.
At 1,000 peers with seed 62, that explains 26 of the 28 peers that were traced for waits of over 2 s. Lenders made nine bars of their own in that run.

**Cause.** Names of [barred](../../docs/protocol/facts.md) members travel with loans and results, unproven. A liar (`FALSE_SUSPECTS`) names every member that it knows, and each lender believes up to a sixteenth of the grid for two minutes.
That goes unnoticed while other jobs have tasks. The meter is right to count it, since the peer is honest and could run the tasks.

**Fix.** A lender cannot tell a slandered peer from one that has held the job up elsewhere. So it makes a [side loan](../../docs/protocol/loans.md#side-loans), which nothing waits for.
The loan is an object of its own (`SideLoans`), so the task's state never hears of it. A hint, a stage, trouble and a successor all mean nothing, and there is no deadline. A bar that the lender made itself still refuses all work.

- The holder runs one step, and the lender signs no warrants for its loans. Otherwise a liar could have honest cores run a second copy of the subtree.
- A certified graph counts only while nobody has begun the task, or it could void the work below another cut.
- At most two members get one task, and they name no successors. Otherwise they could use up the sponsor's count of holders, and leave the true holder with no warrant.

| Other option | Against it. None was built |
|---|---|
| A bar on hearsay ends for a peer that has been idle for a second | A liar is always idle, so that removes the defence |
| Bars are signed, and count from two accusers | A liar could hold each job up twice as often. Two slanderers do the same harm as before |
| Bars are signed, and each accuser may name one member | One honest peer still waits |
| A list with too many names is not believed | That stops only this liar. Another names as many as fit |
| An ordinary loan whose backup is due at once | A liar takes all ready tasks out of the lender's own queue, and each of its answers still changes their state |

**What failed.** At first the holder cut its step as early as any new holder does. It then only split the task, and was idle again within 5 ms. That would have reset the meter of waits with no work done. The step is now never cut short for thieves.

A first test had the barred peer hoard, and blamed side loans for 25 s. The hoarder sat on audits, with or without loans. The test now changes only its answers to loans.

**Measured.** Seed 70312 had ceased to show the wait, after other changes: 1.7 s with and without the fix. So the fleet was patched to make two of its four liars slanderers, and ran 200 peers for two minutes.

| Seeds 70312 to 70314 | Before | After |
|---|---|---|
| Longest wait, s | 2.8, 3.5, 3.0 | 1.3, 1.3, 1.4 |
| Drain, s | 197, 149, 163 | 184, 153, 141 |
| Repeated work, % | 6.5, 7.1, 3.6 | 10.1, 7.2, 4.7 |

One liar among 48 peers, on three shapes of job and three seeds, at f = 1:

| The liar | Longest wait, s | The job's time, against before | Side loans that counted |
|---|---|---|---|
| `FALSE_SUSPECTS` | 3.0, and now 1.2 | 3% less to 1% more | 13 of 39 |
| `FALSE_HINTS`, who is rightly barred | 2.2, and now 1.1 | 2% less to 1% more | 1 of 14 |

**Cost.** Where other thieves are near, most side loans are overtaken, and their checks may be wasted too. So the peer has work, but the job gains little. The rise in repeated work on the first seed was not traced. Nothing was measured above 200 peers.

**Still open.** Tiles, seats, speculative tasks and tasks with a history are not lent in this way, so a slandered peer still waits if only those are ready. It also idles for up to a second between two steps, as before any backup.

**Tests.** `SlanderTest`. Its first test now forces the route of the slander, and checks that the lender tells of the bar.
