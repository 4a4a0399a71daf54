# An upload waited 18 s for a frozen gateway

**How it showed.** A `submit` of 20 MB took 18 to 22 s if its gateway froze, and 4 s if it was killed.

**Found by** an independent tester (a model), on real processes.

**Cause.** On a fast link a request carried 4 MiB, and every request is given the time that it would take at 256 KB/s.

**Fix.** A request carries at most 1 MiB, so the client goes on after 6 s. We kept the allowance, since a client that leaves a gateway because its own link has slowed must send everything again.

**Test.** `SilentGatewaysTest.aFastUploadSoonLeavesAGatewayThatFreezes`.

**Cost.** A fast upload needs four times the round trips: at 50 ms each, about 4 s more for 100 MB, by calculation.
