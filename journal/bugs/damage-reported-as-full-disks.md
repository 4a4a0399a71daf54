# Damaged bytes were reported as "the keepers' disks are full"

**How it showed.** Keepers whose cached copy of a new job's code or inputs had rotted failed to save it, and gave full disks as the reason. For code, each also emptied its cache of files.

**Cause.** A copy is read whole just before it is pinned, and deleted if it is wrong. The callers took every pin that failed for a lack of room.

**Fix.** If the bytes are missing after such a failure, they are fetched again, once. A disk that loses the new copy too still counts as full, since a failed sync also drops the file.

**Tests.** `BlobStoreTest.aDamagedCopyInTheCacheIsFetchedAgainAndIsNoFullDisk`, and `InputSharesTest.inputsThatHaveRottedAtMostKeepersAreSavedAtTheFirstTry`, in which seven saves failed before.
The simulated disk now drops a damaged file when it syncs it, as the real one does.
