# Any `groupingBy` or `distinct` refused a job that passed on a memo's arrays

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** Tasks returned a memo's rows, and the continuation grouped their sums. It failed for comparing the rows. So did a checked task that gave a zero vector, in a job with a constant like it and a `groupingBy` on booleans. 0.2.0 ran both. An independent tester, a model, found them.

**Cause.** No operand of such a call holds what it compares, so it counted as comparing everything.

**Fix.** A task that has a memo's arrays looks at each element or key as it passes (`Compared`). For a checked task or a search, which must be judged from the code, the key's type is that of the lambda's result.

**Test.** `MemoRowsAreGroupedByTheirSums` and the four other cases of that kind at the end of `memos.java.txt`, and `CheckedZeroBesideAGrouping`.

**What is left.** For checked tasks and searches, `distinct` and `toSet` still count as comparing everything.
