# A peer that could not vote still took seats

**How it showed.** A model tester used up the inodes of two drives of eight. A new job was acknowledged, and after two other peers were lost it could neither end nor be cancelled. `status` named no disk.
It came with [the stamps](two-backups-on-five-keepers.md), and 0.2.0 finished the job.

**Cause.** A vote needs a new file in `stamps/`, but a peer tested only its database before it offered to keep a job. So did an heir.

**Fix.** Both also make and delete such a file. If that fails, the peer is passed over like one with a full disk, and with too few others the answer is "busy".
A keeper that loses the means later falls silent as before, and `status` now says why.

**Tests.** `MuteKeepersTest` and `StampsTest.aRehearsalFailsForAsLongAsNoStampCanBeMade`. The tester's case now gets "busy".

**Cost.** One file made and deleted at each such test, with no sync. A saved job waits while too few of its keepers can make files, as it does if their disks are full.

**Rejected.** Testing with a whole vote's write. Its four more syncs would turn slow disks away.
