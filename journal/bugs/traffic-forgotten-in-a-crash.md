# A crash forgot ten minutes of traffic

**How it showed.** A paused peer with a limit of 20 MB a day was killed six times, moved 62 MB, and said "0 MB today".

**Found by** an independent tester (a model), on real processes.

**Cause.** Totals were saved every 10 s only while steps ran.

**Fix.** A megabyte of new traffic counts as work.

**Test.** `VolunteerTest.aCrashDoesNotForgetTheTrafficOfAPeerThatRunsNoSteps`.

**Cost.** A small write for each megabyte, at most every 10 s. A crash still forgets the last 10 s.
