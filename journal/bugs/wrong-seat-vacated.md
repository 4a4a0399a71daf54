# A sleeper lost its seat, and a keeper that was gone kept its own

**How it showed.** Two fixes made for 0.3.0 strand jobs that 0.2.0 finished: [vacating a seat at a bare quorum](bare-quorum.md), and [counting a restored keeper as lost](two-backups-on-five-keepers.md).
Each has a proof that no rule does better. A model that reread them found two cases which the proofs do not cover.

- On five members, one machine is lost, and later another sleeps. Half the time the sleeper's seat was vacated, and a second loss then stranded the job.
- A member with no heir runs `quarry leave`, or is revoked. It kept its seat for good, and counted as a lost machine at every later restart.
  A model tester had shown that on eight real peers, with a power cut and two restored folders.

**Cause.** The first absent seat in order was vacated, and only at a bare quorum. The proofs are about keepers that fall silent together, for no known reason.

**Fix.** A keeper says that it is leaving for good. Its seat, or a revoked keeper's, is vacated after 15 s if it has no heir. Otherwise the seat goes first whose keeper went 15 s before the others.
Only the choice of a successor changes, and not how votes or answers count.

**Tests.** `LastFiveTest.aSleeperBetweenTwoLossesKeepsItsSeat`, `aKeeperThatHasGoneForGoodIsNotWaitedFor` and `oneThatCouldNotLeaveAndLaterShutsDownKeepsItsSeat`, and `SmallStormTest.aMemberLeavesForGoodWithNoHeir`.

**Cost.** One more hand-over. Keepers that restart within those 15 s forget the warning. Three keepers still vacate no seat, and five or eight only one.

## Two losses while two sleep

This stays open. D and E are away, and A, B and C vacate E's seat. Two things are wanted after that:

1. If D and E never return, A, B and C end the job after a power cut.
2. If A and B are lost, C, D and E end it, with E voting from its own disk.

Let C, D and E cancel the job by the second, while A and B are switched off. Then C's drive goes back to an image, and D and E are cut off. A, B and C now see just what they see in the first,
and give the job a second end. So a rule can have only two of these: the first, the second, and one end despite one image. Spin finds that run with `VACATED_VOTE` in `scripts/model-check`.

0.2.0 had the second, and this release has the first. To compare them, five simulated members kept a job for 20 minutes, and two were lost for good at random times. Each minute a member
went away with a chance of 10%, and came back with one of 30%. These are the jobs of 200 that were stranded, with the same seeds for each rule:

| Absences that are a shutdown, not a sleep | No seat vacated, as in 0.2.0 | The first in order | The longest away |
|---|---|---|---|
| none | 0 | 40 | 32 |
| a tenth | 48 | 39 | 31 |
| half | 141 | 47 | 39 |

The old rule wins only where machines hardly ever restart, so the new one stays. `fiveMembersOutliveTwoLossesWhileTwoSleep` is expected to fail. One sleeper is enough if the first loss comes during its sleep.

**Rejected,** by argument and not by trial:

- D and E share one vote. That outlives the loss of either with one of the rest, but not of A and B. And a restarted keeper then needs more answers, which strands other jobs.
- E votes only for the value, and so do A, B and C after a restart. A job could then not be cancelled or handed over, and a job that does not repeat can have two values.
- A mark in memory shows that a machine has not rebooted, so its drive is no image. That is no help after a power cut, and a folder that was left behind after a copy would pass.

## A stranded job loses nothing

The other proofs hold: [three silent of eight](last-five-keepers.md), [two lost of five](blackout-with-lost-keepers.md), [three keepers](bare-quorum.md) and [two images](two-backups-on-five-keepers.md#what-stays-open).
Each of the seven ways to strand a job was run once on real peers. The job had an input of 3 MB, and the researcher's copies of its code and input were deleted.

| Members | Faults |
|---|---|
| 3, 4 | one loss, or two in turn, and later a power cut |
| 5 | two losses in a power cut; two losses while two sleep; one loss and one restored folder in a power cut |
| 8 | three losses and a restart; one loss and two restored folders in a power cut |

In all seven, an earlier result of 50,000 numbers could still be read, and `submit --resume` fetched the files and gave the right value. It was refused as busy until newcomers had replaced the lost members, as any new job is.
