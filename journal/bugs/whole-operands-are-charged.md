# Tasks of a second failed as ten minutes long

**How it showed.** A million calls of `setLength(length() - 1)` passed the limit on fuel, as did `next.removeAll(seen)` in a breadth-first search. `tailSet(x).stream()` took quadratic time.

**Found by** two models that wrote ordinary jobs.

**Cause.** Calls paid for all of each operand. To learn a size, a price called `size()`, which walks a tree's range and may be the job's own code.

**Fix.** [Each call pays for what it touches](../prices.md), and sizes are read at once.

**Test.** The price cases of `JdkCallsTest`; `OwnCollectionsAreNotAskedTheirSize` and `LongRangeSplits` in `language.java.txt`.

**Cost.** Calls on a tree's range, and `ensureCapacity`, pay a flat price. Sorting objects pays a fifth of what it did.
