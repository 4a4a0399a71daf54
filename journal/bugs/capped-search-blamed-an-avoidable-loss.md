# A game that is lost by exactly `MAX_SCORE` failed

**Found by** a model tester, who compared 3,200 random games with plain minimax. No release had this bug.

**How it showed.** `atMost` gives `MAX_SCORE`. One move loses that much, and another 5 more. 0.6.0 gives -1,000,000,000. The search failed, and said that the score is lower.

**Cause.** A [capped search](highest-score-searches-on.md) ranks the limit above larger scores. So the loser prefers the larger loss.

**Fix.** A capped search that ends at a larger score is followed by a plain one, which gives the score or fails.

**Cost.** A capped game whose score is too large is searched twice before it fails.

**Left.** In a capped game, `bestMove` passes over a move that wins more than the limit for a later one that wins exactly the limit.

**Test.** The case `1000000005, 1000000000` of `SearchRulesTest.aScoreIsExactOrTheSearchNamesTheLimit`.
