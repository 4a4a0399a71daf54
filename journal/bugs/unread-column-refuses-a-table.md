# A column that the job does not read refuses its table

**Found by** a model tester, who swept small tables on a local grid.

**Seen.** `id;n` over `1.100;10` is refused for a job that reads only `n`. 0.6.0 read it. `--decimal .` is the way around.

**Cause.** `Decimals` marks the column for conversion though nothing settles its mark, and then doubts its cells.

**Fix.** None yet.

**Test.** `SweepTableTest.anUnreadColumnAloneRefusesNoTable`, expected to fail.
