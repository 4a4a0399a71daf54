# The last peer tested itself over ten seconds after a conviction

**How it showed.** `OutbreakTest.norIfSoManyKeepersThenRestartInTurn` allowed 10 s for all 19 peers to pass a specimen, before it began its faults. It failed there, and was eased to 11 s for a while.

**Found by** CI.

**Cause.** Checks run in the order in which they would have ended, had they started on arrival. A trial took its place by that rule. So it waited for all queued checks, and for shorter ones that came later.

**Fix.** A trial takes the place of a check of no length. No later check passes it, and it passes those that came just before it.

Tasks take 2 s here. The last column is the work that four liars add to a job of 9,600 s, in `CostOfAConvictionTest`'s wide rounds, on six seeds.

| A trial's place | The last pass, in seconds, on seeds 1 to 8 | Added work, s |
|---|---|---|
| By its length, as before | 10.2, 9.4, 9.9, 9.5, 10.8, 10.0, 8.3, 9.1 | 442 to 595, mean 523 |
| First in the queue after a wait of 4 s | 10.1, 7.5, 9.9, 9.5, 10.8, 7.9, 8.3, 9.1 | 508 to 595, mean 535 |
| First in the queue | 7.5, 7.1, 8.0, 7.9, 6.7, 7.8, 8.1, 7.5 | 521 to 666, mean 575 |
| **Two seconds ahead, which is as a check of no length** | 7.4, 7.1, 7.9, 7.9, 6.7, 7.8, 8.1, 7.6 | 418 to 637, mean 565 |

Going first broke that test's bound of 640 s on its seed. The chosen place seems to cost some work too, 0.4% of the job, probably since checks that it passes are late and get a second checker. Six seeds cannot tell that from chance.

**Tests.** `OutbreakTest.everyPeerHasTestedItselfTenSecondsAfterAConviction`, on eight seeds. The test of restarts allows 10 s again.
