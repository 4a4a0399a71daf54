# A BitSet was printed as its words

**How it showed.** The set {3, 70} printed as `[8,64]`. It was on the list of 0.2.0's known bugs.

**Cause.** The reader, which has no job code, showed the parts that the set travels as.

**Fix.** A set travels as a new kind, which is shown as its indexes (`SetBits`). The old kind is still shown as words, because an earlier release's export holds that text and must verify.

**Test.** `ReadableResultTest.aBitSetShowsItsIndexes` and `aBitSetOfAnEarlierReleaseShowsItsWords`.

**Cost.** A script that decoded the words must read indexes, or the job must return `toLongArray()`.
