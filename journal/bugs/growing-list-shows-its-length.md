# A list that grows on demand showed how far earlier tasks had taken it

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A static list was lengthened in a loop that drew from a generator behind a lambda, returned after an `add`, tested its goal, or was read past its end in a `try`. The job's value was not plain Java's. Catalan numbers and Pascal's rows, with an inner loop, were refused. An independent tester, a model, found these.

**Cause.** The nearest branch on the size was taken for the loop's test, whatever it asked. A lambda counted as having no state.

**Fix** (`GrowingLists`). The test must ask whether the list is too short, and every way from the `add` must lead back to it. Another branch on the size may only skip the loop. A lambda has the state of what it captures. A `get` beyond the task's own list fails as it runs.

**Test.** `memos.java.txt`, from `GrownByAFunctionWithState` to `GrownWithOtherTests`.

**What failed.** The first form let a loop with `size() != n` through, which the old rule had refused by luck. Running all the tester's programs again showed it.
