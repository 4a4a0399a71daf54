# Two locals that were made alike passed for one

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A memo whose key left out one of two flags, one of two swapped numbers or one of two `poll` results silently gave another value than plain Java. So did a growing list's helper that another class's initialiser calls, and a hit that changes its result through a part or a chain of calls. A right memo that writes `Optional.empty()` twice failed at the line.

**Found by** an independent tester (a model).

**Cause.** `Formulas` numbered a merged value by its set of origins, and two calls by their operands. `Memos` looked only for callers in tasks. `Acts` took any object with one user for a temporary, and `Optional.empty()` for a new object.

**Fix.** `Merges` names a merged value by its place and slot. Two `c ? a : b` are one value only if their tests and arms are. The JDK's calls such as `poll` are each their own value. Callers in initialisers count, and only a listed-out array is a temporary.

**Test.** `hits.java.txt`, from `BoolText` on. Of 1,264 testers' programs, 27 no longer differ silently and none newly does. Two more fail at the line, and both were wrong memos that had the plain value by luck.

**Cost.** One more pass over each method. A right memo that sets two variables by two like `if`s, and has only one in its key, may fail at the line.

**What stays open.** Two like calls of the job's own method that has effects still count as one value. A right memo that stores `new R(n)` and returns another `new R(n)` fails at the line. `KnownDifferencesTest` and `KnownRefusalsTest` show them.
