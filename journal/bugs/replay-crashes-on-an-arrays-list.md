# `replay --with` crashed if the task held an `Arrays.asList`

**How it showed.** It said "this is a bug in Quarry", with a `ClassCastException`. 0.2.0 ran such a mend.

**Found by** an independent tester (a model), on real processes.

**Cause.** An earlier fix checks that sorted collections are still in order, and took this list's element type for a comparator.

**Fix.** Such a list is not checked.

**Test.** `HoldsTheListOfAnArray` in `MendedRunTest`.

**Cost.** None.
