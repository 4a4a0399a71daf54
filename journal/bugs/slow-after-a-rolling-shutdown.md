# A grid with a liar stayed slow after a rolling shutdown

**How it showed.** [In one run](../promise-check-0.4.md#the-grid-slowed-down-after-a-rolling-shutdown-open) of 13 peers on nine cores, few jobs ended after the shutdown. The cores stayed full when the clients had stopped, and restarts did not help. Three later runs with liars ended every job.

**Found by** a model checking the promises, on real processes.

**Likely cause.** [Needless loans](needless-loans-crowd-a-job-out.md). The lab's liar tells each lie for 14 s, but goes on with that one for good. On a machine with fewer cores than peers, they take cores from real steps.

The simulator shows the same marks on 14 peers, with one small job each second and the same shutdown. The liar's rows have two seeds each.

| | Busy cores | Busy after the last job | A job of 60 rounds |
|---|---|---|---|
| No liar | 1 | no | 39 to 46 s |
| The liar, before appeals | 13 | for two minutes | 122 and 129 s |
| The liar, with appeals | 13 | for two minutes | 127 and 141 s |

The shutdown itself changed nothing that lasted. The real run was not repeated, and its liar probably began some minutes before it slowed, so the cause is not proven.

**Fix.** [Warrants](../warrants.md) end the needless work. The real run was not repeated with them.

**Test.** `EndlessLoansTest.theyDoNotKeepAnIdleGridBusyWhileTheJobRuns` failed before, and passes now.
