# A total below subtotals runs as a row

**Found by** a model tester, who swept small tables on a local grid.

**Seen.** Rows labelled `Subtotal` and `Total` got values like any others. Without the subtotals, the table is refused.

**Cause.** `SumRow` adds the subtotals to the other rows, so the total does not match.

**Fix.** None yet.

**Test.** `SweepTableTest.aTotalBelowSubtotalsIsRefused`, expected to fail.
