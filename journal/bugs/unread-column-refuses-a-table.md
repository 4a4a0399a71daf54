# A column that the job does not read refuses its table

**Found by** a model tester, who swept small tables on a local grid.

**Seen.** `id;n` over `1.100;10` is refused for a job that reads only `n`. 0.6.0 read it. `--decimal .` is the way around.

**Cause.** `Decimals` marked the column for conversion though nothing settled its mark, and then doubted its cells.

**Fix.** Such a column is copied as it is, whenever a sweep of the output would doubt it.

**Left.** A column of only cells such as `1.234`, with no last zero, is still refused between semicolons. Its copy would stand between commas, where the next sweep would take it for fractions with no doubt.

**Test.** `SweepTableTest.anUnreadColumnAloneRefusesNoTable`.
