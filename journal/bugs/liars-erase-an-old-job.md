# Three liars could erase a job that had run for a whole retention

**How it showed.** While one keeper slept, three said that the job was over. The other four dropped it.

**Found by** a model reading the code, and shown in the simulator.

**Cause.** After the retention nobody has a job's signed end, so keepers that missed it must go by others' word. They did so as soon as their committee was that old.

**Fix.** A keeper that has heard a quorum vote within the retention wants the signed end.

**Test.** `KnownLossesTest.threeLiarsCannotEraseAJobThatHasRunForAWholeRetention`.

**Cost.** None.

**What failed.** Waiting for a fourth word brought a cancelled job back, in `RevivalTest.threeSleepersAndOldBackupsDoNotEndACancelledJobAgain`. Keepers that have all restarted cannot tell that case from three liars, so they still believe three.
