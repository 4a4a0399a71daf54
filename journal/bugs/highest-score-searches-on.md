# A win of `MAX_SCORE` does not end the search

**Found by** a model tester, with `quarry run` beside 0.6.0 and plain Java. **It is open.**

**How it shows.** The first move wins 1,000,000,000, and `atMost` gives the same. 0.6.0 answers at once. Now the search walks the rest of the game, and had no answer after a minute. With 999,999,999 it answers at once.

**Cause.** [That bound counts as none](large-scores-were-cut.md), so a probe has to show that no move scores more.

**Why it is left.** Only trusting the bound spares that probe. But the same number is what `atMost` gives for no bound, and trusting it would again cut larger scores without a word.

**Test.** `SearchRulesTest.aWinOfTheHighestScoreEndsTheSearch`, which is expected to fail.
