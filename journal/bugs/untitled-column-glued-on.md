# A column with no title was glued to its neighbour

**How it showed.** From pandas' table with tabs and an index, a job got `0<tab>hello` for `hello`. Under `rate,` the row `10,5` was 10.5.

**Found by** a model tester, on real processes.

**Cause.** A title's tab counted as a space, and a blank last title was dropped before the titles were counted.

**Fix.** A layout knows how many fields its header's line has, blank ones too. A line that tabs divide is never one title.

**Test.** `SweepTableTest` and `GeneratedTablesTest`.
