# bestMove gave a losing move

**How it showed.** In a game whose `atLeast` was true and tight, `bestMove` gave the right score with move 0, which lost.

**Found by** a review of release 0.2.0.

**Cause.** If the score equalled the root's bound, the first move was taken with no probe. The tests' oracle had the same rule.

**Fix.** Every move is probed until one gets the score. The oracle no longer knows the bounds.

**Test.** `SearchTest.trueBoundsNeverChangeAScoreOrABestMove`, and `WinAtOnce` in `SearchEndsTest`.

**Cost.** More probes where a bound is tight.
