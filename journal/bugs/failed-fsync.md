# A failed fsync was tried again and believed

**How it showed.** By reading. It was on the list of 0.2.0's known bugs.

**Cause.** Linux reports a failed write once, and then takes the pages for clean, so the second `fsync` succeeds.

**Fix.** A payload that fails to sync is deleted, and fetched or made again. Only one thread syncs a file at a time, so no other can miss the error.

**Test.** `PayloadFilesTest.aFileThatOnceFailedToSyncIsNeverBelieved`.
