# A power cut could make a sound folder look restored

**How it showed.** A model read the order of the writes and syncs of `stamps/`, which had never met a real power cut. A keeper that takes itself for restored counts as lost, so enough of them strand a job.

**Causes.** There were three.

- A database's first stamp is made before a row names it. A cut in between left a stamp beside a database with no row, which is how a backup of an earlier release looks. That could hit each folder once, at its upgrade.
- btrfs lost a new file's time of birth if power failed soon after its `fsync`, until Linux's "btrfs: populate otime when logging an inode item" of 2025. Every keeper that had just voted would have looked restored.
- The other way round: a cut, or a drive with no inodes, can store a vote and not replace the stamp. If the next start could not replace it either, the keeper spoke from that vote while an older backup still looked sound.

**Fix.** The first stamp has a fixed name, which counts for nothing without a row, and is replaced at once. The row has the stamp's last change of status too, and either time is enough, since no copy keeps one.
A restarted keeper stores its votes again before it speaks.

**Tests.** `StampsTest.aCutBeforeTheStampIsNamedIsNoRestore` and `aTimeOfBirthThatAPowerCutHasSpoiltIsNoRestore`, and `AgreementTest.aRestartedKeeperStoresItsVotesAgainBeforeItSpeaks`.

The real code also ran in QEMU on Linux 6.1, through two starts and four votes, while `blklogwrites` recorded the drive. The drive was then rebuilt as it was at each flush and after each reported vote, mounted and opened.
These are the cuts after which the folder looked restored:

| File system | Before | After |
|---|---|---|
| ext4 | 4 of 79 | 0 of 85 |
| btrfs | 6 of 98 | 0 of 106 |
| XFS | not run | 0 of 69 |

All ten were the first cause. No cut lost a reported vote, or left a stamp that such a vote had outdated. That kernel's btrfs is mended, so the second cause is known only from the patch.
With times of birth ignored, all 260 cuts passed too, so the other time outlasts a cut. Not run: macOS, Windows, and drives that reorder writes between flushes.

**Cost.** One more stamp at a folder's first start, and one more write for each job at a restart, if its keeper had already left the view.
