# A win of `MAX_SCORE` did not end the search

**Found by** a model tester, with `quarry run` beside 0.6.0 and plain Java.

**How it showed.** The first move wins 1,000,000,000, and `atMost` gives the same. 0.6.0 answered at once. The search then walked the rest of the game, and had no answer after a minute. With 999,999,999 it answered at once.

**Cause.** [That bound counted as none](large-scores-were-cut.md), since it was also the default. So a probe had to show that no move scores more.

**Fix.** The defaults are now `Integer.MAX_VALUE` and its negative. If the first position has the limit as a bound, the search is *capped*: it ranks a score of exactly the limit above all larger ones.
A forced win of `MAX_SCORE` then ends it. A game that only larger scores decide still fails, and names the limit. Capped searches have their own tasks and tables.

| Option | Why it lost |
|---|---|
| Trust the bound like any other | Authors write `MAX_SCORE` for "no bound", as our own tests do. With wins of `Integer.MAX_VALUE - ply`, all wins would tie again in silence |
| Cap every game | A game with no bound and wins of `MAX_SCORE + n` could get `MAX_SCORE` in silence |
| Decide at each last position, by its own bounds | A game may give exact bounds there, and the limit above |

**What is left.** A game with no `atMost` must rule out a higher score, after a win of `MAX_SCORE` as after any other. No search can do less and still name every larger score.
A capped game with larger scores fails later than before, since the search first looks for a win of exactly the limit.

**Tests.** `SearchRulesTest.aWinOfTheHighestScoreEndsTheSearch` and `aScoreIsExactOrTheSearchNamesTheLimit`.
