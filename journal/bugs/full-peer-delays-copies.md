# One peer with no room kept newcomers from getting a result

**How it showed.** A model tester gave one of eight real peers too little disk for a result. Minutes later four peers with room joined, and got no copy. The holders were lost in pairs, 25 s apart, and the result with them.

**Cause.** With too few able peers, the full one is asked again and again, ever more rarely, up to every 256 s. That one timer held back the record's offers to everyone.

**Fix.** The timer starts afresh whenever the peers that lack a copy or a listing change, or one of them restarts. A timer for each peer would do too, but a keeper has up to 100,000 records.

**Test.** `ResultCopiesTest.aPeerWithNoRoomDelaysNoCopyForNewcomers`.

**Cost.** A few more offers to a full peer after each such change.
