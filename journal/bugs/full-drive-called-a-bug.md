# A peer that stopped on a full drive raised the alarm for bugs

**How it showed.** It logged `peer_stop_failed`, as it could not write its status.

**Found by** an independent tester (a model), on real processes.

**Cause.** The last write was not treated as the others are.

**Fix.** It counts as `peer_file_writes_failed`.

**Test.** `DaemonTest.aStatusThatCannotBeWrittenAtTheEndIsNoBug`.

**Cost.** None. A peer still cannot start on a drive with no free block, as SQLite must make its files. It says so, and its service tries again.
