# A peer that sent large values over a slow link was taken for dead

**How it showed.** With six peers on links of 2 Mbit/s and a value of 4.8 MB, live keepers were declared dead and their seats were handed over.

**Found by** an independent tester (a model), on real processes with shaped links.

**Cause.** A heartbeat overtakes bulk data in the peer's own queue, but not the half megabyte that the kernel already holds. On a slow link that is many seconds.

**Fix.** A probe counts as answered if a long message from the suspect is still arriving.

**Test.** `SlowLinksTest`.

**Cost.** A peer that loses power in the middle of a long message is noticed up to 5 s later by its receivers. A keeper's other messages are still late,
so `status` can count it as not answering while the transfer lasts.

**Still open.** One run of the tester's case after the fix had 2 false verdicts and no hand-over, where one before it had 16 and 6. The cause of those two was not traced.
