# After a conviction, a job with one keeper left gave no outcome

**Found by** a sweep of `chaos-all`. A model reviewer found the cause by reading.

**How it showed.** The job gave nothing for 20 minutes, until other keepers came back, although it had a certified value.

**Cause.** Some voters were gone, so the keeper raised an alarm and waited for a recall. That takes two keepers. It gave up only if the committee had fewer than two seats.

**Fix.** When a wait is overdue and the committee has no quorum, [the gate](../one-gate.md) lets the outcome be shown as not final. It does not let the keeper vote, so the alarm still counts if others return.
The same holds for an outcome that waits for a dispute. A dispute that keeps the outcome from being certified still takes up to 15 minutes.

**Tests.** `RecallTest.soDoesOneWhoseAlarmMakesNoRecall` and `OutcomeGateTest`.
