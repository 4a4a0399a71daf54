# One submission from a clock that was ahead kept its name for good

**How it showed.** After a job was submitted with the clock 2 hours or 400 days ahead, its name went on meaning that job, so `result NAME` gave an old value.

**Found by** an independent tester (a model), with a false date for one command.

**Cause.** A name means the job with the latest date, and the date was the submitter's own.

**Fix.** Each keeper's signed offer already tells its date. If the median of theirs and the submitter's is more than 15 s from the submitter's clock, the job gets that date (`Dates`). Refusing the job would have stopped a machine with a wrong clock from submitting at all.

**Test.** `WrongClockTest`.

**Cost.** Jobs of one name that come within 30 s from machines whose clocks differ can still be in the wrong order. A job gets a wrong date if most of its keepers have one. One that an earlier release dated ahead keeps its name.

**What failed.** At first the submitter had no vote. A second model tester showed that on two members one keeper's wrong clock then took a name from newer jobs.
And a clock just 15 s ahead put its own jobs out of order, so the error that is kept now fades out between 15 and 60 s.
