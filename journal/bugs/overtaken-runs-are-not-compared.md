# A run that a backup overtook was never compared

**How it showed.** A faulty machine's check was late, and a backup won. The check was withdrawn, although it would have been the only sign of a bug that had won elsewhere in the job.
`OutbreakTest` hid that by dropping the withdrawal.

**Found by** a model tracing a wrong value in the simulator.

**Cause.** A holder treated every release alike, and withdrew all checks below it.

**Fix.** A release now says if another run won that is not known to agree. A holder that has finished then sees its checks through, as does one that finds another outcome certified.

**Still open.** The job's end does not wait for such a check: `OutbreakTest.orUntilAnOvertakenRunIsCompared` is expected to fail. Finished steps below an unfinished task are still dropped with it.

**Test.** `OutbreakTest.aRunThatABackupOvertookIsCompared`. Its other tests no longer drop withdrawals.

**Cost.** One more check for such a run, which may outlast its job by eight times the run's length and 15 s. There is none if the lender saw the same hint.
