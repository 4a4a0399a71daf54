# Textbook uses of static fields, and Commons Math's field matrices, failed

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** These failed at a line though the manual says that they run: a table filled by `sum[i] = i == 0 ? 0 : sum[i - 1] + x`, a growing list of primes whose `isPrime` reads it, `replaceAll` on the matcher of a memo's `Pattern`, `add` on a memo's matrix, and Commons Math's `FieldMatrix` and Adams integrators.

**Found by** an independent tester (a model).

**Cause.** The guess at a field's use took the right-hand side for the first use, allowed a growing list's reads only in its own method, and took `replaceAll` and `add` for writes to the memo. `Array.newInstance` was allowed with one length only.

**Fix.** Each guess is mended, and the checks that tasks make as they run are unchanged. A helper may read a growing list if only that list's loop calls it. `newInstance` with several lengths is priced like `new`.

**Test.** `StaticsTest`: `BaseCase*`, `MatrixOfFractions`, `SumOfAMemosMatrices`. `SharedObjectsTest`: `MemosPatternReplaces`, `HelperOfAGrowingList*`.

**Cost.** None.

**Not mended.** Arrays in a static object's fields that a helper fills are not known as scratch space, and fail at the line, as in 0.2.0. Give each its own static field.
