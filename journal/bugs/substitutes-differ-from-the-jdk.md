# Some substitutes were not the JDK's methods

**How it showed.** `Arrays.compare` with a comparator threw. A matcher missed changes to its text. The API's records printed as addresses. `Math.pow` was hundreds of ulps off for exponents above 2^31.

**Found by** a review of release 0.2.0.

**Cause.** The loader took the first overload that fitted, `Regexes` copied the text, `Texts` and `Hashes` did not know the records, and `pow` fell back to `StrictMath`. No test compared the substitutes with the JDK.

**Fix.** The narrowest overload is taken, a matcher gets a view, and `pow` keeps to its own tables for huge exponents.

Comparing every changed overload with plain Java, and reading the rest, found more: collections and arrays that hold themselves, maps with entries of their own, the text of the JDK's enums, `%1$n`, a null array of format arguments, the class that a format's exception names, `AssertionError`'s cause, `requireNonNull` with a supplier, load factors, `new Object().getClass()` and `isInstance` on a hash table. A digest that jobs may not use fails at the line, where it threw what a job could catch.

**Test.** `SubstitutesTest`, `JdkCallsTest`.

**Cost.** None.

**Left.** A cast of a `HashMap` to `LinkedHashMap` succeeds. `Set.of(…).contains(null)` is false where the JDK throws. A call with two faulty arguments may report the other one.
