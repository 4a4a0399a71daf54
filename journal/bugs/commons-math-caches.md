# Commons Math's polynomials, Stirling numbers and derivatives failed

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A tester (a model) tried what the manual says runs. Jacobi polynomials, which 0.2.0 ran, failed with "the task then changes that value". The other polynomials, `stirlingS2` and every `DerivativeStructure` failed with "leaves it changed".

**Cause.** The Jacobi cache was named as known, but was also taken for a memo, whose values must not grow. The others were not named, and only a map could be a known cache.

**Fix.** A field in `KnownCaches` is never a memo, and may be left changed. Each entry of these caches follows exactly from its key. The tables for derivatives count only if the job never asks for their arrays.

**What stays.** `DfpField` keeps its constants at the highest precision so far, so naming it could change a value. It still fails, and the manual says what to write.

**Test.** `StaticsTest.aLibrarysResetsAndCachesShowNothingOfOtherTasks`.
