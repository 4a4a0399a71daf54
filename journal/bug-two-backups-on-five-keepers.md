# Two restored backups give a small grid's job two ends (open)

**How it showed.** A model tester, on five real peers A to E. A, B and C cancel a job while D and E are cut off. A and B are restored from
backups at once, and now C is cut off. A, B, D and E end the job with its value.

**Cause.** A restarted keeper of five needs answers from three others. A and B count each other. A committee withstands b + 1 old disks, and b is 0 here.

**Why it stays.** A, B, D and E see exactly what they would if nobody had cancelled, C's machine were lost, and A and B had been rebooted. A restored folder or
machine image is the same, bit for bit, as one that was only switched off. So any rule either ends the job in both cases or in neither.

| Rule | Price |
|---|---|
| Count only keepers that have caught up | No job outlives a power cut |
| Ask all four others if one that answers is catching up | One lost laptop and one night with the others switched off strand every job for good |
| Wait some minutes for the fifth | The same two ends, after a longer split |

The second is safe, but its price falls on ordinary use, while the bug needs two restores at once, a split and a cancellation. The value is right in either end.
Eight members are enough to withstand two backups. On fewer, start a restored peer only while all the others run, or delete its `peer.db`.

**Tests.** `SecondEndTest.twoBackupsGiveNoSecondEndOnASmallGrid` is expected to fail, and its twin with one backup passes.
`LastFiveTest.fiveMembersOutliveOneLossAndRestartsAtOnce` is the other case.

**Also open.** An independent tester (a model) got two ends on eight real peers from two backups and one emptied disk, and on five from one of each. The emptied keeper catches up from the backups, and then counts
as an answer for them. Asking one more answer of an emptied keeper whenever an answer comes from one that is behind may cure it; that was not tried. `SecondEndTest.twoBackupsAndAnEmptyDiskGiveNoSecondEnd` is expected to fail.
