# One upload took half of the volunteers off the network

**How it showed.** Eight peers had a cap of 50 MB a day. An input of 45 MiB was taken, where the manual promises "busy", and four peers were then off the network until midnight. A saved job was stranded.

**Found by** a model tester, on real processes.

**Cause.** The protocols kept a copy of the traffic that was left. The simulator renewed it each second. A real peer set it only when the volunteer's offer changed, so it stayed endless from the start, or stale. No simulated test could see that.

**Fix.** There is no copy. `Peer` cannot be made without the counter, which it reads at each decision, in the simulator and in a real peer.

**Test.** `DaemonTest.anUploadThatWouldUseUpTheTrafficIsTurnedAwayFromTheStartOn`.
