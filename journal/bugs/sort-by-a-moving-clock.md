# A peer with many jobs threw while it sorted them

**How it showed.** With 1,200 unfinished jobs, a peer once logged `peer_bugs` with "Comparison method violates its general contract!", and skipped one round of claims.

**Found by** an independent tester (a model), on real processes.

**Cause.** Jobs were sorted by their researchers' cores, and that figure changes when the census goes stale. A real clock moves during a sort, and the simulator's does not.

**Fix.** Each sort reads a job's figure once. The other sorts in the core read no clock, or have at most eight items.

**Test.** `SharesTest`, with a clock that moves at each reading.

**Cost.** None that was seen.
