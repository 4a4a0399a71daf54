# Peers with full disks held jobs up, and flooded their logs

The flood is from the list of 0.2.0's known bugs. The rest showed in the simulator, or by reading, on a look at full disks.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A full peer logged `work_payloads_lost` 20 times a second, and had values made again | It took its own lack of room for a loss, and asked for more at once | It says "no room", and asks for none of the job's tasks for 5 s | `SmallCachesTest.aPeerWithAFullDiskLeavesTheTasksToOthersQuietly` |
| Four full peers beside 16 sound ones made a job of 34 s take 88 s. With half of the grid full, one seed in 12 took 648 s | Full peers are always idle, so they got the retries, and each doubled the task's wait. A full lender tried again before any thief could | Lack of room adds no wait. A task that has failed on a peer is offered to others first | `FullDisksTest`, the first two |
| A keeper with no room for the result lent the root again | It took the result for lost | It keeps the fact, says why it waits, and lets heirs with room take over | `FullDisksTest.aResultThatNoKeeperHasRoomForGoesToOtherPeers` |
| Once there was room again, the job still did not end, in two seeds of six | A task's input was lost. A peer that held both the task and its parent looked for the input's maker only below the task | It looks above too. Eight seeds end, in 5 to 125 s | `FullDisksTest.aJobThatNoPeerHasRoomForWaitsQuietlyAndEndsOnceOneHas` |
| A value of over a quarter of the disk's limit could never be written beside a full cache | The cache evicted only after a write | The write asks it to evict first | `PayloadFilesTest.aValueThatDoesNotFitBesideTheCacheHasRoomMadeForIt` |

**What failed.** Only having the lender try the task itself. The lender may be full too.

**Cost.** A full peer takes and returns one loan of each job every 5 s, and `status` names that although the job gets on.
