# A table of R without row names is refused for the wrong reason

**Found by** a model tester, who swept small tables on a local grid.

**Seen.** For a table in the form of `write.table(row.names = FALSE)`, the message blames its quotes and advises `qmethod`, which changes nothing.

**Cause.** `HeaderSearch` takes spaces for R's separator only if the rows have names.

**Fix.** None yet.

**Test.** `SweepTableTest.aTableOfRNeedsNoRowNames`, expected to fail.
