# A game with a cycle failed at a position that its score did not depend on

**How it showed.** In a game of four positions, the score was 1 whatever one of them was worth. When that one threw, eight peers certified its failure.

**Found by** a model-written fuzzer of an independent tester, which compares random games with a plain iteration.

**Cause.** An endless probe took any failure that it could reach. A line over 1,000 moves deep failed it in the same way.

**Fix.** `Doubt` counts all such positions as wins for the player who needs more than a draw. The search fails only if that player can then force the result.

**Test.** `SideLine` in `SearchEndsTest`, with a throw and with a long line, each needed and needless. The fuzzer finds no difference in some thousands of games.

**Cost.** Some games that failed now have a score, and another failure may be named where several matter.
