# A release ran after it was withdrawn

**How it showed.** A machine went off between unpacking and starting it. It ran at the next start, in spite of `release stop`, a new key and `updates=no`.

**Found by** a model testing upgrades, on real processes.

**Cause.** The launcher ran whatever lay in `releases/`.

**Fix.** A new process deletes a release that has not come up, unless that has changed the database's format. The peer then hears from the grid what is still published.

**Test.** `UpdateTest.aNewStartForgetsAnUnprovenReleaseWhichMayHaveBeenWithdrawn`.

**Cost.** A restart during a trial repeats the update. A service that was installed from 0.4.0 keeps that release's launcher until it is installed again.
