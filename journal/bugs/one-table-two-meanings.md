# Two methods, rows or objects filled one memo table differently

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** One method stored `cost(a, b)` and another `cost(b, a)` under one key. Or all rows of a table were one array, or two static objects had one cache. Such a program has a collision in plain Java, and the job silently gave another value.

**Found by** an independent tester (a model).

**Cause.** Two misses counted as alike if their instructions were, leaving out the variables and the key. A row and a holder counted as parts of the key, and nothing checked that they differ.

**Fix.** `Recipe` lists the variables, the test, and how the key is made wherever the value uses its parts. A row or table that is reached twice is no memo, so a task that changes it fails at the line.

**Test.** The cases `TwoSites…`, `OppositeTests` and `Alias…` in `hits.java.txt`.

**Cost.** Two right misses that differ in a temporary variable now fail. One method for both always works.
