# Appeals gave cores to a job of a lower priority

**How it showed.** With no fault, a job ran 414 steps in a minute beside its researcher's job of a higher priority. Release 0.4.0 ran 22.

**Found by** a model testing the appeals, on real processes, before their release.

**Cause.** A job that rightly yields looks crowded out, since the boards count all its researcher's cores. Its guests' first steps then went before the other job's.

**Fix.** A peer takes no more guests than the job has cores there.

**Test.** `EndlessLoansTest.aJobThatYieldsToAHigherPriorityTakesNoCoresBack`. On eight seeds the lower job had 408 to 528 of 4,800 runs, and now has at most 112.

**Cost.** Such a job still sends its appeals.
