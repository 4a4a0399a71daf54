# Games with cycles did not end, or failed though one side wins

**How it showed.** A game with 1,000 drawn positions made 577 million visits with no end. Without `atMost`, one that is won in one move failed as too deep.

**Found by** a review of release 0.2.0.

**Cause.** An endless line was remembered for each position at each of 1,000 plies, in a table that forgot everything when full. And an endless probe for a score above the true one failed the search.

**Fix.** `Circuit` solves a probe that meets a cycle with `Fixpoint`, and keeps the answers by question. While the score is narrowed, endless play counts as a draw. The search fails only if that alone gives the score.

**Test.** `Wilderness` and `Dawdle` in `SearchEndsTest`, and `CYCLIC_GAME` and `FAR_GAME` in `SearchTest`. On 8 peer processes both first reproductions end rightly in 1 s.

**Cost.** A cycle is solved on one core. Some games that failed now have a score.
