# A sweep chose silently between two readings of a table

**How it showed.** `Dose,daily` or `Delay,s` over `2,5` ran 2.0, and `1.000` over `2.500` ran 1.0. Under the title `Word`, the header `word` became a row. `text,kind` over `hi,text` was refused, with no remedy but to change the data.

**Found by** models testing the clients, on real processes.

**Cause.** The second reading counted only if the table showed one of a list of signs.

**Fix.** [Those tables are refused](../reading-tables.md), and the message says how to choose: quotes around the titles, or one more decimal.

**Test.** `SweepTest.cellsWithTwoReadingsAreRefused` and `noCellIsLostOnTheWayInOrOut`.

**Cost.** Some right tables need that edit: whole numbers for a `double` beside one unread column of whole numbers, a lone column such as `1.500` and `2.250`, and a list under `Word` with "word" in its first 20 rows.

**Later.** [The signs were refined](ordinary-tables-refused.md), and then replaced by [one stated rule with options](../reading-tables.md). Its tests are in `SweepTableTest`.
