# A restored grid took a release that had been stopped

**How it showed.** A release was published, all peers were backed up, and the release was stopped. After a restore, each peer fetched and unpacked it within half a minute.

**Found by** a model reading the operator's tools. It then showed on real peers.

**Cause.** The backups had the publication but not its end, and every turn had passed.

**Fix.** A peer notes when it first ran on a restored database. It takes an earlier publication only once over half of the other listed peers run that release.
Handing the stop back from the operator's profile was rejected, since it would race with the peers.

**Test.** `WithdrawnReleaseTest.aGridThatIsRestoredFromBeforeTheStopWaitsForTheOperator`.

**Cost.** A restored or moved peer updates in the second half. A grid that is restored during a change-over needs `release publish` again.

**Still open.** A machine that joins the restored grid cannot know, so the manual says to run `release stop` again.
