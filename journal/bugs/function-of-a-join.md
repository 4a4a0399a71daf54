# The manual misdescribed the function that makes a join's tasks

**How it showed.** `Step.all(4, i -> { list.add(i); return new Size(list); })` gave 1, 2, 3, 4. The manual promised the tasks of a loop, which gives 4, 4, 4, 4. An independent tester, a model, found it.

**Cause.** The runtime packs each task when the function returns it. The manual said otherwise, and the tests' oracle, `PlainRun`, had a third reading: it stopped calling the function once an `any` was decided.

**Fix.** The runtime's reading stays. It is what the author of a permutation test that shuffles one list means, it is what a lazy `mapToObj` gives, and 0.2.0 did the same. The manual says so now. As an oracle, `PlainRun` makes the rest of a decided join's tasks too.

**Test.** `FunctionThatShuffles` and `FunctionThatCountsUnderAny` in `SharedObjectsTest`. The second fails with the old oracle.

**Cost.** None.

**What failed.** The loop's reading was not built: it would have turned those programs' values into ones that nobody wants.
