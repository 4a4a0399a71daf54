# A stage cannot read a library's object whose class it never makes

**Found by** a model tester, on real peers. **It is open.**

**How it shows.** A stage that reads an earlier job's `RealMatrix` fails, and says that it must declare and use `Array2DRowRealMatrix`. A branch that makes such an object, though never taken, cures it.

**Cause.** Only the author's classes are loaded for the sake of a result, and the jar is trimmed to those that were looked at.

**Why it is left.** Taking in a library's subtypes means looking at all of its classes without keeping them in the jar. Any class that is taken in can also refuse a stage that runs today. Neither was built.

**Test.** `EarlierResultTest.aLibrarysClassNeedOnlyImplementATypeThatTheReaderNames`, which is expected to fail.
