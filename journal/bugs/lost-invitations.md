# Invitations made at once were not recorded

**How it showed.** Of eight `invite` commands at once, two were recorded. The other six members could not be revoked by name.

**Found by** a review of release 0.2.0.

**Cause.** Each command read the operator's file when it started, and wrote all of it back.

**Fix.** Each change takes a lock on the folder, reads the file again, and is synced with its folder before it is reported.

**Test.** `FoldersTest.commandsThatOverlapLoseNoMember`.

**Cost.** One more file in the folder, `cooperative.lock`.
