# An unreadable sector kept a peer from starting

**How it showed.** The peer exited at each start until someone moved `peer.db` away.

**Found by** the model that designed the check for damage, which listed it as a limit.

**Cause.** Any failed read counted as a disk that may recover.

**Fix.** The file is set aside if the same few pages fail in sixteen rounds, while the rest can be read and the folder takes a synced write. Sixteen rounds in place of eight also make a false verdict from random read errors one in four billion.

**Test.** `FailingDiskTest.BadSector` and `SqliteDiskTest.aDozenFalseVerdictsInARowProveNoDamage`.

**Cost.** A damaged file is read sixteen times.

**What stays.** A page that is read as zeros with no error can be written back, since SQLite's own pages have no checksums and adding them changes the format. The next start then sets the file aside.
A read that hangs stops the peer's thread, and the others take the peer for paused. `FailingDiskTest.aPageThatIsReadAsZerosIsNotWrittenBack` and `aReadThatHangsIsGivenUp` are expected to fail.
