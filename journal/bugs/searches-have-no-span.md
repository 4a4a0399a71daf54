# The profile of a search showed almost no span

**How it showed.** Two steps of a second, one after the other, had a span of 1 ms and a parallelism of 3,786.

**Found by** an independent tester, a model.

**Cause.** A step's span is the share of its fuel on its longest chain of calls. Steps of searches and rounds count no calls.

**Fix.** All of such a step's time is span.

**Test.** `aStepOfASearchIsAllSpan` in `SearchEndsTest`.

**Cost.** A search that was not cut finely shows less parallelism than more peers could use.
