# An old copy of the operator's folder gave out a revoked key

**How it showed.** A member had been revoked and invited again since the copy. The copy renewed the first key, and `join` advised `quarry leave`, which erased a working profile. Also, `invite --researcher=false` said that it ends a right, though the earlier invitation keeps it.

**Found by** an independent tester (a model), on real processes.

**Cause.** `invite` works offline, so it cannot know of later revocations. `join` did not look at the profile's own charter.

**Fix.** `join` says that the key was revoked, and how the operator brings the folder up to date. `invite` says that only a revocation ends an earlier right.

**Test.** `RotationTest.aRevokedKeyFromACopyIsNoReasonToLeave`, `FoldersTest.invitingAgainKeepsTheTermsThatAreNotGiven`.

**Cost.** None. On a new machine, `join` cannot know, and the first peer refuses the key.
