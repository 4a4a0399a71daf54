# `usage` left out cancelled steps

**How it showed.** Two cancelled jobs had used 27 s of CPU, and `usage` said 0 s.

**Found by** a model testing access, on real processes.

**Cause.** A step was counted from its report, and a cancelled one sends none.

**Fix.** Each second, the workers' CPU time is divided among the running steps. A cancelled step is counted with its share.

**Test.** `VolunteerTest.aCancelledStepCountsWithItsShareOfTheWorkersTime`.

**Cost.** That share is an estimate, good to about a second.
