# A peer that sent large values over a slow link was taken for dead

**How it showed.** With six peers on links of 2 Mbit/s and a value of 4.8 MB, live keepers were declared dead and their seats were handed over.

**Found by** an independent tester (a model), on real processes with shaped links.

**Cause.** A heartbeat overtakes bulk data in the peer's own queue, but not the half megabyte that the kernel already holds. On a slow link that is many seconds.
A trace showed three more ways. The ping waits behind the prober's own data. A full link loses packets, so connections that carry no data stall too, some for over 20 s.
And the peer behind that link hears nobody, and accuses them.

**Fix.** A probe counts as answered if a long message from the suspect is arriving, or the suspect says that one from the prober is. A peer with such a transfer tells those it talks with that its link is crowded.
A probe across a crowded link ends as unsure, for up to a minute, and the connection is given 20 s of silence in place of 8.

With six peers on 1 Mbit/s, false verdicts went from 8 in 80 s to none in 100 s. With two of eight on 600 kbit/s, they went from 33 to none. Each figure is from one run.

**Test.** `SlowLinksTest`, `CrowdedLinksTest`.

**Cost.** A peer that freezes or loses power during a transfer of under 1 MB/s is declared dead up to 25 s later, and up to a minute later if all its neighbours have such transfers.
A member that trickles on purpose can cause that delay. A process that ends is noticed as soon as before. There are two new signals within protocol 3.

**What failed.** Excusing silence for only 20 s left 4 and 5 false verdicts in the same two cases.
