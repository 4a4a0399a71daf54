# Slander keeps an honest peer from work

**Open.**

**Found** by tracing the longest wait of `lab sim fleet --peers 200 --duration 3m --seed 70312`, which is 5.4 s.

**How it showed.** Late in the drain, one job had 500 ready tasks. Two honest laptops asked a dozen of its lenders in turn, and each refused them. No lender had barred either of them itself.
At 1,000 peers with seed 62, that explains 26 of the 28 peers that were traced for waits of over 2 s. Lenders made nine bars of their own in that run.

**Cause.** Names of [barred](../../docs/protocol/facts.md) members travel with loans and results, unproven. A liar (`FALSE_SUSPECTS`) names every member that it knows, and each lender believes up to a sixteenth of the grid for two minutes.
That goes unnoticed while other jobs have tasks. The meter is right to count it, since the peer is honest and could run the tasks.

**Why it is not fixed.** A lender cannot tell a slandered peer from one that has held the job up elsewhere. None of these was built:

| Option | Against it |
|---|---|
| A bar on hearsay ends for a peer that has been idle for a second | A liar is always idle, so that removes the defence |
| Bars are signed, and count from two accusers | A liar could hold each job up twice as often. Two slanderers do the same harm as before |
| Bars are signed, and each accuser may name one member | One honest peer still waits |
| A list with too many names is not believed | That stops only this liar. Another names as many as fit |
| Such a peer gets a task that stays on offer as if it were not lent, and only its certified result counts | The one that eases nothing. But every answer of a holder (a hint, a spawn, trouble, a successor) now changes the task's state, and each would need a second meaning |

**Test.** `KnownWaitsTest.aLiarCannotKeepAnHonestPeerFromTheOnlyJob`, expected to fail.
