# A quoted label reached a C job as another number

**Found by** a model tester, who swept small tables on a local grid.

**Seen.** For the row `"1.100";0,5`, in the form of R's `write.csv2`, the program got `1100`, and so did the output. 0.6.0 read it so too.

**Cause.** `Decimals` heeded quotes only in columns that the job does not read.

**Fix.** Quotes mark a label wherever the job gives no type. A quoted `"3,4"` has two readings, since some programs quote whatever has a comma, so it is refused until `--decimal` says which.

**Left.** In a row whose cells are all in quotes, the quotes say nothing.

**Test.** `SweepTableTest.aQuotedLabelReachesAModuleAsItIs`.
