# The same command started a second sweep

**How it showed.** After a finished output was deleted, Ctrl-C and the same command made a new job, with the values that the user had wanted to be rid of.

**Found by** a model tester, on real processes.

**Cause.** The interrupted command had made a new output, so the next one used the last sweep's values. Known values are part of a job, so it seemed to have changed.

**Fix.** A command that finds no output forgets the last sweep. The folder also keeps a hash of the saved job's rows, code and inputs, so the job goes on whichever values are to be had later.

**Test.** `SweepAgainTest.aSweepGoesOnAfterItsEarlierOutputWasDeleted` and `aSweepGoesOnThoughOtherValuesAreKnownByNow`.
