# A peer that went back to 0.4.0 ran later jobs by its old rules

**How it showed.** With three of six peers started from the old archive again, the others logged 238 malformed messages.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** A peer kept any runtime whose description it found, even a later one.

**Fix.** Descriptions are now `RUNTIME.start`, which 0.4.0 does not read, and a peer passes over those of later runtimes.

**Test.** `UpdateTest.aPeerThatGoesBackRunsNoWorkerOfALaterRelease`.

**Cost.** The `leave` of 0.4.0 leaves those files behind, so `join` passes over them (`theWorkersFilesThatAnOlderLeaveMissesDoNotBarAJoin`).
