# A hung release outlived its launcher, and launchd cut a hand-over short

**How it showed.** SIGTERM during a release's trial left its process running. launchd allowed 30 s for a stop that may take 40. A cut archive was refused with no reason.

**Found by** models testing restores and the operator's tools, and one reading the code.

**Cause.** The launcher never killed a child that ignored it, and `tar`'s errors were not read.

**Fix.** The launcher kills it, launchd allows 60 s, and the reason is given.

**Test.** `UpdateTest.aReleaseThatIgnoresItsStopIsKilled` and `aCutArchiveIsRefusedWithTheReason`, and `VolunteerCommandsTest.launchdWaitsForTheHandOver`.

**Cost.** None.
