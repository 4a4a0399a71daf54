# Deleting the old archive after an upgrade stopped saved jobs

**How it showed.** Peers with no service were restarted as the new release, and the old archive was deleted. Its job was held for good, though they still announced its runtime.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** The earlier worker ran from that archive's jar.

**Fix.** At its start, a peer copies such a jar into its profile.

**Test.** `UpdateTest.andTheDeletionOfItsArchive`.

**Cost.** 43 MB for each of up to two releases. That worker starts with no archive of classes.

**Still open.** An archive that is deleted or overwritten before the new release first starts takes its runtime with it, as no copy is left on that machine. `UpdateTest.evenBeforeTheNewReleaseFirstStarts` is expected to fail. `release retire` ends such jobs.
