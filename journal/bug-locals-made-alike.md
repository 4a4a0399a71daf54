# Two locals that are made alike pass for one (open)

**How it showed.** A memo whose key leaves out one of two flags, swapped numbers or `poll` results silently gives another value than plain Java. So does a growing list's helper that another class's initialiser calls, and a hit that changes its result through a part or a chain of calls. A right memo that writes `Optional.empty()` or `new R(n)` twice fails at the line: keep the value in a variable.

**Found by** an independent tester (a model).

**Cause, by reading.** `Formulas` numbers a merged value by its set of origins, and two calls by their operands. `Memos.runsOnlyInMiss` sees only callers in tasks. `Acts.outlives` takes any object with one user for a temporary.

**Fix.** None. An attempt named each merged value by its place and slot, counted callers in initialisers, and exempted only listed-out arrays. It compiled, but the tests and the comparison on ordinary programs did not finish in time, so it was left out.

**Test.** Three cases of `KnownDifferencesTest` are expected to fail. The refusal has no test.
