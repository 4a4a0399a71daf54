# A keeper whose disk came back had no vote left

**How it showed.** `chaos-all` on 16 peers, seed 9300243, stranded a job for good. Two keepers could not write, two more were lost 5 s later, and an heir lied. Both disks came back.

**Cause.** One heir answered before the other. The hand-over seated it, and made the second seat vacant, though its keeper still answered. That left five voters with the liar.

**Fix.** A keeper that only cannot write keeps its seat, unless the hand-over is short of receipts without it.

**Test.** `BadDisksTest.oneWithNoHeirKeepsItsSeatInAHandOver`.

**Cost.** Until that seat has an heir, a keeper that restarts needs one more answer.
