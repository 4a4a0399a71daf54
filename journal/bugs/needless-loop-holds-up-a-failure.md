# A needless loop holds up the failure to its left (open)

**How it showed.** After one crash at f = 1, an `all` whose left task fails had no end in 170 s and 240 s. With no crash it ends within a minute. 0.4.0 did not end either, in one run.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** Probably `TaskRoundRobin.orderOf`, which puts every loop's step first, also to the right of the needed task.

**Fix.** None yet.

**Test.** None yet.
