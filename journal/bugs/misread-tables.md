# A sweep misread its table

**How it showed.** `Dose, mg;Patient` above `2,5;a` ran 2.0. A title was taken for the header. A last cell of one space became empty, and the row `""` vanished. `2,5` became a list of two. An unpaired surrogate was written as `?`.

**Found by** a model testing the clients, on real processes.

**Cause.** The first separator and row that named any component won. Blank cells were cut from each row's end, with or without quotes.

**Fix.** [All rows decide the layout](../reading-tables.md), and two readings are a refusal. Cells under a title are kept as they are. The output escapes as standard output does.

**Test.** `SpreadsheetTest`, with 3,000 seeded tables, and `SweepTest.noCellIsLostOnTheWayInOrOut`.

**Cost.** A table with a rival reading is read once more for each.
