# A large result could not be read over a slow link

**How it showed.** Over 2 Mbit/s, `quarry result` of a 16 MB value exited with 69. Over 4 Mbit/s, 32 MB took 299 s and 155 MB of traffic.

**Found by** an independent tester (a model), on real processes with shaped links.

**Cause.** Twelve parts were always on their way, and each was asked of another gateway after 4 s. Below 6 Mbit/s all seemed late, and the copies filled the link.

**Fix.** A download begins with one part, adds one for each that comes quickly, and halves their number after a slow one. Its patience follows the time that parts take.

**Test.** `ValueDownloadTest`.

**Cost.** About three more round trips at the start of a download. A link too slow for one part of 256 KiB in a minute, copies included, still fails.
Peers had [the same fault](slow-link-floods-a-peers-fetch.md).
