# A missing number in a single column dropped its row

**How it showed.** Python writes `""` for it. The sweep left the row out with status 0, so later values stood one row up.

**Found by** a model testing the clients, on real processes.

**Cause.** Blank rows counted as empty if the job took no text.

**Fix.** In a single column, `""` is always a cell, and is refused by its row if it does not fit.

**Test.** `SweepTest.cellsWithTwoReadingsAreRefused`.

**Cost.** Such a row must be deleted, even if it was meant to be empty.
