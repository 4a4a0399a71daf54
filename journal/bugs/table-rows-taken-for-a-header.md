# A row of data was taken for a table's header

**How it showed.** In a padded table, a row with a remark and the column's name became the header, and the rows above it were lost. A column of Y and N had a sweep over `n` refused. No release had those two. In 0.4.0 too, a header under two titles was run as a row, a row of one space was dropped, and one `1.250,5` had all decimal commas of a single column read as separators.

**Found by** a model testing the clients' fixes.

**Cause.** The rules counted padding as cells, ignored the components' types, and saw decimal commas only if every row was a plain number.

**Fix.** See [the rules](../reading-tables.md). Commas may be decimal unless a row shows that they part columns. A line of spaces in a single column of text is refused.

**Test.** `SpreadsheetTest.twoReadingsAreBothNamed`; `SweepTest.cellsWithTwoReadingsAreRefused` and `noCellIsLostOnTheWayInOrOut`.

**Cost.** A table is refused if one of its first 20 rows has several cells, no number, and the name of the only column that is read, which takes text.
