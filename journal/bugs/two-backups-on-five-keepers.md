# Restored backups gave a job two ends (open for images of whole drives)

**How it showed.** A model tester, on five real peers A to E. A, B and C cancel a job while D and E are cut off. A and B are restored from
backups at once, and now C is cut off. A, B, D and E end the job with its value. Another got two ends on eight peers from two backups and
an emptied disk, and on five from one of each.

**Cause.** A restarted keeper catches up from enough others that b + 1 old disks cannot hide a vote. It could not tell a backup from its own
disk, so A and B counted each other. And an emptied keeper asked no more answers than a restarted one, although it is a loss beside the b + 1.
It caught up from the backups, and then vouched for them.

**Fix.** There are two parts.

- A database notices that it was restored. It names an empty file and that file's time of creation, which no copy keeps, and the file is replaced at each start and before each vote is sent.
- A keeper that knows of its loss counts only once every keeper has answered. It needs one more answer itself, unless those who answer have caught up.

So any number of restored folders and emptied disks is withstood beside the b + 1, while one keeper remembers the vote.

**Tests.** `SecondEndTest.oneKeeperThatRemembersIsEnough` has 14 mixtures on four to eight members, and `StampsTest` the ways to restore a file.
In `scripts/model-check`, `UNSTAMPED_DISKS` and `NO_EXTRA_ANSWER` are the old rules.

**Cost.** Four more syncs at each start and each stored vote, so once for each end of a job at each keeper. A restored keeper counts as lost until it has caught up, unless all answer. So a grid that is copied whole needs all keepers of an
unfinished job back. And a model tester showed that one lost machine, a power cut and one restored folder of five, or two of eight, now strand a job that 0.2.0 finished. To the keepers
that looks the same as a backup and an image beside a keeper that is cut off and knows of an end. One end comes first, so they wait, and `LastFiveTest.fiveMembersOutliveALossABackupAndABlackout` is expected to fail.
Spin finds the two ends if the restored keeper is counted (`BACKUPS=1 UNSTAMPED_DISKS` on five). On eight the twin is two backups and two images, or one and a liar. That twin is far rarer than the stranding.
The fix stays all the same, since two ends cannot be undone and [a stranded job loses nothing](wrong-seat-vacated.md#a-stranded-job-loses-nothing). A member that [left in order or was revoked](wrong-seat-vacated.md) is no longer such a lost machine.

**What failed.** An heir did not store its disk's name with its promise, so after a restart it took itself for restored. `RevivalTest` found that.
And the stamp was first replaced 2 s after a write. A model tester crashed two peers within that time, put their `peer.db` back, and got two ends.
The stamp also went by its last change of status, so `chmod -R` counted as a restore. It now does only on file systems that keep no time of birth.

A keeper also voted when its stamp could not be replaced, and a model tester got two ends on drives with no inodes left. Such a vote now fails like any other write (`StampsTest.aPledgeFailsIfTheStampCannotBeReplaced`).

## What stays open

With under eight members, two drives that go back to images of themselves still give two ends. So do two whole folders from backups that an earlier release wrote, which have no stamp.
The same tester showed it with two folders that were left behind after a copy, and later used again. Nothing has touched such a folder, so it is an image too.
`SecondEndTest.twoDriveImagesGiveNoSecondEndOnASmallGrid` is expected to fail.

No rule prevents that and also outlives one lost machine and a power cut. An image is the same, bit for bit, as a drive that was only switched off. So A, B, D and E
see exactly what they would if nobody had cancelled, C were lost, and A and B had been rebooted. A rule ends the job in both cases or in neither.

| Rule | Price |
|---|---|
| Count only keepers that have caught up | No job outlives a power cut |
| Ask all four others if one that answers is catching up | One lost laptop and one night with the others switched off strand every job for good |
| Wait some minutes for the fifth | The same two ends, after a longer split |
| Cancel only with four votes of five | No cancellation while two are away, and a hand-over can still be decided twice |

The second is safe, but breaks the promise of a result in ordinary use, while the bug needs two images at once, a split and a cancellation.
`LastFiveTest.fiveMembersOutliveOneLossAndRestartsAtOnce` is that case. After going back to an image, run `rm stamps/*` in the peer's folder before it starts.
