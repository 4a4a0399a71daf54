# A cancelled job's profile had less work than `status` had shown

**How it showed.** After two crashes, `status` showed 74 s of work, and the profile of the job, cancelled a second later, 60 s. It happened on 5 seeds of 40.

**Found by** `ProfileTest`, when another change shifted the simulator's draws.

**Cause.** A holder's report can fall while it recovers, and the end took whichever report its keeper had last.

**Fix.** A keeper remembers the furthest report that it has shown, and puts it in its account of a cancellation.

**Test.** `ProfileTest.aCancelledJobHasOneProfileWithAllThatStatusShowed`.

**Cost.** One report in memory for each running job.
