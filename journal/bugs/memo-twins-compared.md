# Two tasks' copies of a memo's array could be told apart

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** An independent tester (a model) had four tasks return two rows of a memo, and counted the different ones with `rows.forEach(set::add)`: 4, against 2 in plain Java. Deques and builders did the same. Meanwhile any `distinct()` of integers forbade passing on a memo's array.

**Cause.** A list of the calls that compare, so what it lacked counted as harmless, and what it had counted for every array. Any `==` beside an `equals` passed for a short cut.

**Fix.** A call in `java.util` compares its arguments unless it is known not to (`Equalities`). It reports them as it runs (`Compared`), and the task fails only if one has a twin there (`Twins`). A short cut must go on as its `equals` does.

**Test.** The cases from `MemoArrayCollectionAdd` to `MemoRecordsDeque` in `memos.java.txt` fail at a line. `MemoArraysPlusWordCount`, `LazyPassedAndUsed` and `TwinsToList` run.

**Cost.** A stream's elements cannot be seen, so `distinct` or a hashing collector fails any task that has twins. Lambdas are still judged from the code alone.
