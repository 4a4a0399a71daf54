# A stage never ended once its input had expired

**How it showed.** A stage read a short job and one of 31 days. The short job's result was deleted on day 30, and the stage was still running on day 65. `--resume` of such a stage saved another that could never run.

**Found by** a model tester, on real processes with shifted clocks.

**Cause.** A stage's keepers stored nothing about its inputs, and no end existed for a job whose input was gone.

**Fix.** They keep a copy of each input, and its retention is extended. If an input is gone all the same, the stage fails with "input lost". A resumption first finds each input. See [the design](../stages.md). The tester's script waits for the short job's result to expire, which it now does not while the stage reads it, so the script was run without that wait.

**Tests.** `StagesTest.itsInputOutlivesTheRetentionAndAllItsKeepersAndGoesAfterIt`, `aRestartedKeeperKnowsThatTheInputHasEnded` and `itFailsIfTheGridNoLongerHasItsInput`, and `ResumedStageTest`.
