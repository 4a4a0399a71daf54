# The measure of waits for work reported waits that nobody had

**How it showed.** From the list of known bugs: `lab run needle` reported waits of 5 to 11 s, where the worst seen from outside was 1.84 s.
It also could not see that a game took 22 s to fill an idle grid.

**Cause.** It counted whatever a peer offers to any core. That includes overdue second runs, such as keepers' backups of the root, which the
idle peer may not take if it has had the task. It left out speculative tasks, which are offered to idle cores only.

**Fix.** It counts the tasks that no peer has, speculative or not. `BackupsTest` judges how soon second runs come.

**Tests.** `WholePeersTest.theMeasureOfWaitsSeesSpeculativeTasks` and `itLeavesOutKeepersSecondRunsOfTheRoot`.

**Cost.** `wait_for_work_s` cannot be compared with that of earlier versions.
