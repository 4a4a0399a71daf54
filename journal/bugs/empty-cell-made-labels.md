# An empty cell turned a row's quoted numbers into labels

**Found by** a model tester, who swept small tables over a C job. No release had this bug.

**Seen.** A table between semicolons quoted every cell, but left a missing one bare, as databases export it. `"3.300"` reached the job as 3300, but `"1.100"` in the row with the gap as 1.100.

**Cause.** Any cell without quotes [made the row's others labels](quoted-label-becomes-a-number.md).

**Fix.** For a module, quotes say nothing if the whole table has them on all cells that are not empty.

**Test.** `SweepTableTest.anEmptyCellMakesNoLabelsWhereAllOthersAreQuoted`.
