# A few holders on slow links held up a fast peer's fetch

**How it showed.** With three or four of eight holders on 100 to 300 kbit/s, a fast peer's reads of 12 MB took 7 to 20 s in 6 cases of 26. 0.2.0 never took over 2.4 s.

**Found by** an independent tester (a model), on real processes. It came with [the fix for floods](slow-link-floods-a-peers-fetch.md).

**Cause.** Two slow senders were taken as proof that the slow link was the peer's own, so it never asked a third source.

**Fix.** Only a copy shows whose link is slow. With several slow senders a peer may ask for 1 MiB of copies, and bytes that come quickly restore that credit.

**Test.** `SlowLinksTest.norDoSeveral`.

**Cost.** A peer whose own link is slow gets up to 1 MiB more of needless copies for each of inputs, payloads and relayed values, once. A fast peer whose copies all go to slow holders still waits, until something comes quickly.
