# A release ran after it was withdrawn

**How it showed.** A machine went off between unpacking and starting it. It ran at the next start, in spite of `release stop`, a new key and `updates=no`.

**Found by** a model testing upgrades, on real processes.

**Cause.** The launcher ran whatever lay in `releases/`.

**Fix.** A new process deletes a release that has not come up, unless that has changed the database's format. The peer then hears from the grid what is still published.
A service that was installed from 0.4.0 keeps that release's launcher, which does not. So the release on trial asks too, and exits in place of proving itself, which any launcher takes for a failure.

**Test.** `UpdateTest.aNewStartForgetsAnUnprovenReleaseWhichMayHaveBeenWithdrawn` and `WithdrawnReleaseTest.aReleaseOnTrialGivesUpOnceItHearsOfTheStop`.

**Cost.** A restart during a trial repeats the update. Under the old launcher a withdrawn release runs for about 20 s.
That launcher also deletes a release that fails after it has raised the format of `peer.db`. This release raises none, and [no later one may](../../docs/formats.md) before it has proved itself.
