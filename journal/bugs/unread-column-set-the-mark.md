# A column that the job did not read made 1,333 into 1333

**How it showed.** A sample named `1.1` made the whole table's mark a point. `20,000` steps between semicolons, or `20.000` between tabs, were 20. A row of totals was a row.

**Found by** a model tester, on real processes. The whole numbers and the totals came from its leads and the known limits.

**Cause.** Any column could show decimal points, and without any sign a point was decimal.

**Fix.** [Only the numbers that the job reads settle a mark](../reading-tables.md). `SumRow` refuses a last row that adds up the others.

**Test.** `SweepTableTest` and `GeneratedTablesTest`.
