# An upload waited up to 40 s for a frozen gateway

**How it showed.** A `submit` of 20 MB took 18 to 22 s if its gateway froze, and 4 s if it was killed.

**Found by** an independent tester (a model), on real processes.

**Cause.** There were two. On a fast link a request carried 4 MiB, and every request is given the time that it would take at 256 KB/s. With that mended, real runs still took up to 42 s: keepers that had begun to fetch from the frozen gateway took no notice of the next one, unless it was a keeper too, until their fetch gave up.

**Fix.** A request carries at most 1 MiB, so the client goes on after 6 s. We kept the allowance, since a client that leaves a gateway because its own link has slowed must send everything again. A keeper adds each gateway that asks it to save a job to the sources of its fetch.

**Test.** `SilentGatewaysTest.aFastUploadSoonLeavesAGatewayThatFreezes` and `keepersTurnToTheNextGatewayIfTheFirstFreezesAsTheyFetch`, which took 45 simulated seconds before.

**Cost.** A fast upload needs four times the round trips: at 50 ms each, about 4 s more for 100 MB, by calculation. It also [failed uploads whose link stalled](stall-in-mid-upload.md), which is mended.
