# A peer that sent large values over a slow link was taken for dead (partly open)

**How it showed.** With six peers on links of 2 Mbit/s and a value of 4.8 MB, live keepers were declared dead and their seats were handed over.

**Found by** an independent tester (a model), on real processes with shaped links.

**Cause.** A heartbeat overtakes bulk data in the peer's own queue, but not the half megabyte that the kernel already holds. On a slow link that is many seconds.
A trace showed three more ways. The ping waits behind the prober's own data. A full link loses packets, so connections that carry no data stall too, some for over 20 s.
And the peer behind that link hears nobody, and accuses them.

**Fix.** A probe counts as answered if a long message from the suspect is arriving, or the suspect says that one from the prober is.

**Test.** `SlowLinksTest`, `CrowdedLinksTest`.

**Cost.** A peer that loses power in the middle of a long message is noticed up to 5 s later. There are two new signals within protocol 3.

**What failed.** Silence on a link that carries a slow transfer was excused for up to a minute. That took false verdicts from 8 and 33 to none, in one run each of two cases. But a fast peer that serves one slow
reader counted as such too. A second tester showed that dead keepers then stayed listed for 20 to 50 s, so two pairs that were lost 20 s apart stranded a job. That is worse, so it was undone
(`deadKeepersAreReplacedInSecondsThoughTheOthersServeASlowReader`).

**Its own verdicts.** A peer that hears few others while a long message trickles in accuses nobody for a minute (`suchAPeerAccusesNobodyItself`). Peers that hear the rest are as quick as before.
Asking every peer as a witness would find the sender, but would let one liar vouch for any dead keeper.

**Still open.** A peer whose link is full can briefly be taken for dead by those that it sends no long message. `aPeerWhoseLinkIsFullOfWhatItReceivesIsNotTakenForDeadAndAccusesNobody` is expected to fail.

**Why no fix exists.** In that test only the sender hears the peer for 15 s. Take a second run, in which the peer is a keeper that dies, and the sender is a liar that says all the same things. No other member can tell the two apart,
and the second must have a verdict within seconds, or the next pair of losses strands the job.
Signs of life that the peer signs and the sender passes on would part the two runs only while that one connection moves. On a full link it too stalls for longer than a verdict takes, and then nobody at all can tell.
So the verdict stays quick, and a false one stays safe: it costs a seat's hand-over, and the peer undoes it with its next message.
