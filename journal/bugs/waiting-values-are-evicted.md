# The cache dropped values that joins waited for

**How it showed.** A tree of sums of 4 MiB vectors, on peers with 300 MB of disk, made its values again for ever. From the list of 0.2.0's known bugs.

**Cause.** The cache dropped the oldest payload. In a tree that is the one that has waited longest for its sibling, and its holder did not know of the join.

**Fix.** Each peer names what its graphs have yet to read, and tells the holders. That word lapses unless it is repeated, and is bounded for each member.
Needed values go last, and from the job that has most. If they must go, `status` says that a disk had no room.

**What failed.** That alone held for two seeds. Quick joins were folded into one claim by the hundred, and all their inputs stayed needed until its check. Holding back new steps
while the cache was half full made it worse. The values that a claim rests on now count towards its weight, and six seeds of six lose none.

**Test.** `TaskGraphTest.aQuickJoinOfLargeValuesIsWorthItsOwnCertificate`, `SmallCachesTest.aValueStaysUntilItsJoinHasRun` and `FullDisksTest.aJobWhoseValuesFitNowhereSaysSoAndEndsOnceTheyDo`. On eight real peers the first case now runs each of its 3,072 tasks once.

**Cost.** A certificate for each megabyte of joined values. One more kind of message, and a walk over the graph each second in jobs that have payloads. A job whose waiting values fit nowhere still makes them again, within its share: 26 times in 15 simulated minutes.
