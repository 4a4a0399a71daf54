# A quoted label reaches a C job as another number

**Found by** a model tester, who swept small tables on a local grid.

**Seen.** For the row `"1.100";0,5`, in the form of R's `write.csv2`, the program got `1100`, and so did the output. 0.6.0 read it so too.

**Cause.** `Decimals` heeds quotes only in columns that the job does not read.

**Fix.** None yet.

**Test.** `SweepTableTest.aQuotedLabelReachesAModuleAsItIs`, expected to fail.
