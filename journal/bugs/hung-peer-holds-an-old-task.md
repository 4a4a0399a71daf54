# A peer with hung workers held an old task for most of a minute

**How it showed.** `BackupsTest.aHoarderInAnIdleGridCostsALongJobOnlySeconds` failed in 3 seeds of 16. A job of 138 s stood still for 30 to 50 s
near its end, with every core idle.

**Found by** running the simulator's tests on other seeds.

**Cause.** The hung peer is always idle, so it gets backups of old tasks, and must first run their first step. A backup of that step was due
only after two fifths of the task's age, which is the patience for a holder that has spawned.

**Fix.** A lone run of a step is backed up on an idle core after a step's time, however old the task. A third run still waits for its age.

**Tests.** `DeadlineTest`. The test above then passed in 24 seeds of 24.

**Cost.** An honest heir that is slow to start may get a second run on an idle core. A liar that claims to have spawned keeps the old bound.
