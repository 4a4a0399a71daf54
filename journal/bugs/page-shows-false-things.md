# The page showed three false things

**How it showed.** One failed click on "Who has left" left it "not live". It took 999 cores on a machine with three. A lost campus was forgotten at a restart. Its wrong "Tasks done" is [the grid's own count](miscounted-progress.md).

**Found by** a model that used the page in a browser.

**Cause.** The click's failure was noted under an action that no poll repeats. Cores were only checked against 1,024. Campuses were kept in memory.

**Fix.** The click runs the polled action. More cores than the machine has are refused. Campuses are kept in `seen/campuses.1`.

**Test.** `PageTest.aFailedClickIsForgottenOnceThePeerAnswersAgain`, `TrueRepliesTest.aMachineCannotGiveMoreCoresThanItHas` and `aLostCampusIsRememberedThroughARestart`.

**Cost.** One small write every ten minutes, on a grid of several campuses.
