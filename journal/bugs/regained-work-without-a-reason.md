# `status` showed the same figures after 5 s, with no reason

**How it showed.** In seed 2 of `WaitReasonsTest.noFaultLeavesAWaitUnexplained`, a job's totals dipped at a crash and came back to the same value.

**Found by** that seed, when other changes moved the simulator's timing.

**Cause.** The gateway took the reason only from the freshest keeper, which saw the regained work as progress. Another that hears often knew of the wait, but had a lower total.

**Fix.** If any keeper that hears often reports a wait, `status` gives that reason. At first only the furthest of the stalled keepers was heard, which may have no reason yet; a model found that by reading.

**Test.** `StatusTest.aWaitIsNamedWhicheverStalledKeeperKnowsOfIt`.

**Cost.** A reason may be shown for a second after its wait has ended.

**What failed.** Saying in that case that the figures may lag. It also appeared for a lone job of long tasks, with no fault.
