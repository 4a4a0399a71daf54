# Scores beyond a billion were cut without a word

**Found by** a model tester, who scored a win as `Integer.MAX_VALUE - ply`.

**How it showed.** All wins tied at 1,000,000,000, so the score and the best move were wrong, and certified.

**Cause.** Scores were clamped to the default bounds.

**Fix.** They are now clamped to one past the limit, and a search whose score is that number fails and names the limit. Clamping keeps the order of scores, so any other answer is exact.
The limit itself, from `atLeast` or `atMost`, counts as no bound. A score counts as beyond the limit only if it can be forced without positions that fail, so a win of exactly `MAX_SCORE` beside a move that throws is still a win.

**Rejected.** Failing each position with such a score. That would refuse a game that marks a mate with `Integer.MAX_VALUE` and ends at a score of 35, which was right before.

**Cost.** A game whose score is exactly the limit took one more probe, which [could be far longer than all others](highest-score-searches-on.md).

**Test.** `SearchRulesTest.aScoreIsExactOrTheSearchNamesTheLimit`.
