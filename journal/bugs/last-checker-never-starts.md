# The only checker left never starts its checks (open)

**Seen.** `quarry lab sim chaos-all --peers 8` reports "no outcome without a quorum" at seeds 8200083, 8200350, 8200905, 8200929, 8201210 and 8201227.
That is 6 of 500 fresh seeds on 8 peers. None of 800 on 12 or 16 peers failed. The runs report no other violation, so the jobs end rightly once the others return.

**Known.** In all six, exactly f + 1 = 2 honest members of different owners are up and see each other. One has a seat, and it runs the job's steps.
So the promise of [not-final.md](../not-final.md) seems to apply, and the fault is the product's. Each run logs `work_standstills`.

In seeds 8200083 and 8201227 the peers' state was read about 15 minutes after the loss. The member without a seat had accepted 11 and 24 batches,
and no time had been spent on any check. The keeper's batches were still open, and it still heard from that checker.

**Not known.** Why the checker does not start. An untested guess is that its fetch of the job's code never calls back (`LoadedJobs.open`, `BlobStore`).
In seeds 8200905 and 8200929 some checks did run, so they may have another cause.

**A wrong guess.** That the batches wait for a third vote. Those that were read needed two.

There is no fix, and no test that is marked as expected to fail. The seeds may stop failing after any change to `core`.

**The whole sweep** had 1,500 fresh seeds on c5982c8d, from 8200000 on, with 500 each on 8, 12 and 16 peers. No other seed failed, and no answer was wrong, lost or changed.
The goal was 3,000 after the last change to a protocol, and four changes came after these.
