# `Function.identity()` and `f.andThen(g)` could not travel

**How it showed.** A tester (a model) gave each to a task. The job failed with "use records, lambdas, ...", though both are lambdas, which the manual allows.

**Cause.** The job's own lambdas become records. Those that the JDK makes stay hidden classes, and the codec knew only the comparators among them, by their serial form. The rest have none.

**Fix.** `Combinators` knows each method of `java.util.function` that makes a lambda. Such a lambda travels as that method's name and what it captured, and arrives as the same class. It keeps its identity, and what it captured is watched like any other shared object.

**What I decided against.** Rewriting these calls into lambdas of the job's would have changed what every analysis sees in the many jobs that only hand `identity()` to a collector.

**Test.** The `Combinator` cases of `SharedObjectsTest.written`.

**Cost.** One more kind of value, at the end of the list, so stored values read as before. `JdkFields` now relies on the names that the JDK gives to a lambda's captures.

**Later.** A tester found that `equals` could tell such a function from a memo's. It now follows the rule for a memo's lambdas (`MemosComposedFunctionIsCompared`), as do the JDK's comparators. An `isEqual` that arrives counts as a comparison of what it holds.
