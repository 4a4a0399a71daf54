# A read that hung stopped a peer that seemed alive

**How it showed.** One read of `peer.db` that never returned held the peer's thread for good. Its port stayed open, and its status stayed as it was.

**Found by** a model reading the disk's code.

**Cause.** The peer's thread made the reads itself.

**Fix.** Another thread reads, and is waited for 15 s. The read then fails like any other: the peer closes its links, and starts again with new handles. It does not wait for the old one.
While the whole disk hangs, the peer stays stopped.

**Test.** `FailingDiskTest.aReadThatHangsIsGivenUp`.

**Cost.** Two changes of thread for each read. Scans of whole lists go in batches.
