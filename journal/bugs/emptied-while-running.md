# A peer that was emptied while it ran still counted as a copy

**How it showed.** Six holders had their database and payloads deleted in turn, and raised no alarm. After two crashes the result was gone.

**Found by** a model testing the copies of jobs, on real processes.

**Cause.** SQLite kept its open files, and the list of payloads was in memory.

**Fix.** Every second, and before each commit, a peer checks that `peer.db` and its log are the files that it left. If not, it starts again, which voids its confirmations. It lists its payloads every 3 to 60 s.

**Test.** `SelfRestartTest`, `SqliteDiskTest.noWriteIsConfirmedOnceAFileIsDeletedOrEmptied`, and `PayloadDiskContractTest`.

**Cost.** A few calls a second that the kernel answers from memory. A program that only touches `peer.db` restarts the peer. A payload that is overwritten in place is still found only when read, at least daily.
