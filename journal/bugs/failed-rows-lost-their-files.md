# A sweep's failed rows stopped being replayable

**How it showed.** `replay --row`, which the sweep itself suggests, worked at first. After other jobs had passed through the caches, or the peers had been replaced, it waited a minute and said that a peer had not answered.

**Found by** a model tester, on real processes.

**Cause.** A sweep with failed rows has a value, and keepers let the files of such a job go. They cannot read a value, so they cannot tell that a row has failed.

**Fix.** `quarry sweep` asks in its submission that the files be kept, and drops them itself once it has seen that no row failed. `replay` gives files that nobody keeps about ten seconds, and then says that they are gone. Keeping every sweep's files was simpler, but each `map` would then have filled its researcher's share for a month. So sweeps over HTTP and from Python still leave theirs to the caches.

**Tests.** `SweepTest.itsFilesAreKeptOnlyIfARowHasFailed` and `EndedInputsTest.aJobMayAskThatItsFilesOutlastItsValue`.
