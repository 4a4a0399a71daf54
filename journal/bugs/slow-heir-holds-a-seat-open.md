# A slow or full heir kept a large job short of keepers

**How it showed.** A job with 60 MB of input lost two keepers, and 20 s later two more. The next in line had links of 2 Mbit/s, and the job was stranded beside idle members on fast ones.

**Found by** a model that was testing slow links. Heirs with full disks did the same in the simulator.

**Cause.** The keepers gave each heir a second for every 2 MB before they asked the next, even one that had said it has no room.

**Fix.** An heir with no room is passed over within a second. One that copies under 1 MB/s says so after 4 s and goes on, and three more are asked beside it. Those stop if they are slow too.
Jobs of up to 8 MB are not watched.

**Test.** `SlowHeirsTest`.

**Cost.** If all heirs share one slow link, the extra tries delay the first. Simulated seconds to fill one seat with eight heirs behind one link:

| Link | 20 MB, before / now | 60 MB, before / now |
|---|---|---|
| 20 Mbit/s | 15 / 15 | 41 / 41 |
| 6 Mbit/s | 84 / 146 | 241 / 369 |
| 2 Mbit/s | 787 / 868 | over 3,000, both |

An heir that stays listed and says nothing still gets its whole time.

**What failed.** Judging after 2 s, and asking one more each time: several chunks come side by side, so 20 Mbit/s looked slow, and took twice as long.
