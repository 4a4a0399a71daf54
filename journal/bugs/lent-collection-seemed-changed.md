# A shared task could not give back its list of arrays

**How it showed.** If the caller kept a `subList` or `keySet` of it, the job failed with "was changed", though nothing had been. 0.2.0 gave the value.

**Found by** an independent tester (a model), on real processes.

**Cause.** The view made the list a lent object, but not the arrays that only the task held. The list that came back so had other arrays than the one that was lent.

**Fix.** All that a lent object holds is lent with it.

**Test.** `SharedRowsBesideTheirView` in `SharedObjectsTest`.

**Cost.** A shared task that changes such an array fails at the line.

**What failed.** A second tester found that a checked task's value which was like such a part then failed with a `NullPointerException` (`CheckedRowBesideAView`).
