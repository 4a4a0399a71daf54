# R's row names moved every cell by one column

**How it showed.** `write.table` gives row names no title. If the last column was empty throughout, the job got each row's name as its first argument. Under a single title, the name was glued to the text.

**Found by** a model tester, on real processes. The generator of tables found the single title.

**Cause.** Blank cells beyond the header were dropped before they were counted.

**Fix.** If every row has one cell more than the header's line, it is R's table if the titles and the first cells are in quotes and the last column is not empty. Otherwise it is refused.

**Test.** `SweepTableTest` and `GeneratedTablesTest`.

**Cost.** A file whose rows all end in a separator, while its header does not, is now refused.
