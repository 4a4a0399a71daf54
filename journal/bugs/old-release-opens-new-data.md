# Release 0.2.0 opened data that it could not read

**How it showed.** It started on a folder of 0.3.0 and called its values "a bug in Quarry". It said of a sound export that it does not verify.

**Found by** an independent tester (a model), on real processes.

**Cause.** Records had gained signed fields and values new tags, while `peer.db` and exports kept version 2.

**Fix.** Both are version 3. Earlier files open as before.

**Test.** `UpgradeTest.earlierReleasesAreToldThatWhatThisOneStoresIsNewer`.

**Cost.** A peer cannot go back to 0.2.0 with its folder.
