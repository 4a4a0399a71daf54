# A sweep misread another's output by a factor of 1,000

**How it showed.** `2,5;20.000` became `2.5,20.000` if the job read only the first column. The next sweep ran 20 steps.

**Found by** a model tester, on real processes.

**Cause.** Only the columns that the job read got decimal points, and the semicolons were gone.

**Fix.** [Copied columns of numbers get points too](../reading-tables.md#the-output). In an output each column settles only its own mark, so the mixed outputs of 0.6.0 are refused where they are in doubt.

**Test.** `SweepAgainTest.anOutputHasOnlyDecimalPoints`, and the second stage of `GeneratedTablesTest`.
