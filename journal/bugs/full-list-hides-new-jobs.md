# A full list of jobs took no new ones

**How it showed.** Found by reading. With 50,000 of a researcher's jobs in its list, or 200,000 in all, a peer dropped each new line in silence. A name then meant an older job of that name, and four researchers could shut the others out.
The job's keepers offered the line again for as long as they had the record.

**Cause.** The limit fell on the newest lines.

**Fix.** A list that has 52,500 lines drops its oldest 2,500, and a full peer trims its longest list. A line older than those is acknowledged and not kept.

**Test.** `LongListTest.aNameMeansItsNewestJobWhenTheListIsFull`. The limit on all lists together has no test.

**Cost.** Trimming reads the whole list. A job that has lost its line is found only by its whole ID.

**What failed.** An order of all lines in memory outlasted their jobs, which `ForgettingTest` caught.
