# A stage lost the identity of a constant string

**Found by** a model tester, on real peers.

**How it showed.** `site.state == ALIVE` was false for every site of an earlier job's value, and the count of 0 was certified.

**Cause.** A constant string went by its number, which depends on all of its job's literals.

**Fix.** It goes by its text. If the reader has several constants with that text and the number picks none of them, the read fails.

**Test.** `EarlierResultTest.aConstantStringIsItselfThoughTheReaderHasOtherLiterals`.
