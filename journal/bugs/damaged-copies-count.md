# Damaged copies of a result still counted

**How it showed.** A model tester stopped two of eight peers at a time, truncated their payloads or flipped a bit, and started them. Whole copies went 8, 6, 4, 2, 0, with no alarm.

**Cause.** A file was checked only when it was read, and counted by its name until then.

**Fix.** A holder reads all its values after a start, and confirms none before it has. It does so again each day. Records, code and inputs are rows of the database, whose checksums a start already reads.

**Test.** `ResultCopiesTest.damagedCopiesThatNobodyReadsAreReplaced`.

**Cost.** Kept results are read once a day and at each start, on one thread.
