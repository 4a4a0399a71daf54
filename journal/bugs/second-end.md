# A job got two ends

**How it showed.** A job was cancelled, and later done. It took two lost databases and a split on five members; two and a liar on eight; or three, ten minutes apart, on 70. It was on the list of 0.2.0's known bugs.

**Cause.** A first keeper with no record and a token that had not lapsed took itself for one that had never voted. So an emptied disk answered for others that were catching up, and recovery from damage makes such disks by itself.

**Fix.** Each database has a random name, which its tokens carry. With another name the keeper is blank, and counts for nothing until it has caught up from keepers that are not.

**Test.** `SecondEndTest`, `AgreementTest`, `CrowdedStormTest`, and `UNNAMED_DISKS` and `NO_REFILL` in `scripts/model-check`.

**Cost.** Tokens grow from 24 to 32 bytes. Old ones still count for a keeper that has the record, so old data folders open unchanged.

**Names were not enough.** With them, Spin still found two decisions. A lost disk may have been one view further than all who answered, and a second emptied keeper
that catches up from the first inherits that blind spot and adds its own. So a refilled keeper answers an emptied one only from that further view.

| Three keepers, two emptied disks, three views | Result | States |
|---|---|---|
| no names | two decisions | 6,670,338 |
| names alone | two decisions | 1,989,824 |
| names and the wait | safe | 47,166,149 |

The last search takes minutes, so the script runs it with two views. Run it whole with
`scripts/model-check LYING=0 CRASHED=1 LIARS=0 OLD_DISKS=0 RESTARTS=0 EMPTY_DISKS=2 VIEWS=3`.

**One more case,** found by reading: a row that does not parse counted as missing, while the database kept its name. Release 0.1.0's rows have no checksum, so
that can happen. Such a database now gets a new name (`twoDamagedRecordsGiveNoSecondEnd`).
