# A job's CPU time is too low after many hand-overs

**Open.** Only the figure in a job's status is wrong. No result depends on it.

**How it showed.** A draft of [another change](../routine-messages.md) moved one message by under a millisecond, and `SpentTimeTest` failed. A job of one task of 120 s had used 586 s, and its keepers said 446. Every peer had crashed in turn.
The same case is over a tenth too low on 1 seed of 160 at `597da343`, and on 3 of 160 later.

**Cause.** Not fully traced. The root changed hands ten times. Peers that ran or checked the step passed their time to each other, and some of it never came to a holder of the root. `CpuMeter` drops what has no way up.

**Test.** `SpentTimeTest.alsoHoweverOftenALongRootChangesHands`, which is expected to fail.
