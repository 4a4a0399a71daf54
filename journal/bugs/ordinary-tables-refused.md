# Sweeps refused ordinary tables, and still misread some odd ones

**How it showed.** `dose,patient` over `10,1`, and a column of 3.142, 100 and 2.718, were refused for a `double`. 0.4.0 read both. Yet `x,per sample` over `2,5` ran 2.0, a WebAssembly job got `dose,daily` over `2,5` as two arguments, and `word` over `by Kim` over `word` added two rows.

**Found by** models testing the clients.

**Cause.** [The signs](../reading-tables.md) of a second reading were too coarse.

**Fix.** What rows are numbered by, such as patients or sites, counts as a column's title. A round hundred far below all thousands is no sign of them. A qualifier after the comma, and a remark between two headers, are signs.

**Test.** `SweepTest.noCellIsLostOnTheWayInOrOut`, `cellsWithTwoReadingsAreRefused` and `aModuleDoesNotGetAFractionAsTwoArguments`.

**Cost.** A column of 3.142, 100 and 2.718 that did mean thousands is read as fractions, as it is without the 100.

**Still open.** `1.000` over `2.000` stays refused: a German spreadsheet saves 1000 and 2000 with just those bytes. So does `dose,weight` over `10,70`. Both messages give an edit that settles it. Three tests in `SweepTest` are expected to fail, for tables with no sign at all.
