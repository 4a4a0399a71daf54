# A holder that awaited its checks was backed up too soon

**How it showed.** At f = 2, a healthy grid ran its splits and joins over 3.1 times in 4 seeds of 28, and in none at 0.2.0. Found in the
[check of changed tests](../changed-tests-0.3.md).

**Cause.** The [fix for hung peers](hung-peer-holds-an-old-task.md) took the patience for old tasks from every loan that counts as a run.
That includes a holder whose whole subtree is done and being checked. Its backup runs again whatever is not yet certified.
Also, its last checks were late after one step's time, though a check may first wait for a running step.

**Fix.** The short deadline applies only while no holder has said that it is past the first step. The last checks get two steps' time, as a step does, for each of the job's f checkers. Without that factor, one seed was later at 3.11, with a dozen such backups.

**Test.** `DeadlineTest.oneThatAwaitsItsChecksHasAPartOfTheTasksAge`, and `WorkTest.itDoesOnEverySeed`. None of 56 seeds is over 3.1, and the worst was 3.096 before that factor.

**Cost.** A liar that claims to await checks has the bound of 0.2.0 again, which one that claims to have spawned never lost, and one step more for each loan, and two more for each further checker.

**What failed.** The first change alone left one seed of 42 at 3.11. The second took the mean from 3.045 to 3.035.
