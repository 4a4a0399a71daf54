# A join of tiny tasks could be left with no check

**How it showed.** With 420 results of under a millisecond each, and the parent's spawn certified halfway, nothing was queued for a checker. Only a backup would have ended the wait.

**Found by** a model testing the core, by reading.

**Cause.** The certificate made the parent forget the tiny results so far. Neither half was worth certificates, and together they were too many for the parent's one item.

**Fix.** They are forgotten only when the parent has ended.

**Test.** `CrumbsTest`.

**Cost.** None.
