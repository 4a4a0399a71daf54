# Four faulty machines get an honest member shunned in a short split

**How it showed.** In a simulated grid of 24, a sound and a faulty machine differed while no other gave cores. Ten seconds later, four machines with the same bug were cut off together and got cores.
After a split of two minutes, an honest member was shunned in 9 of 10 seeds. [The earlier limit](../small-sides.md) was eight machines, or four for over 15 minutes.

**Found by** a model that wrote a test for that limit. Its control, with a split of 40 s, failed too.

**Causes.** Each showed once the one before it was mended.

1. One reply counted for good, so refusals from before the split made the small side seem large. Eight votes needed no replies at all.
2. After the split, panels came from a pool that had been filled during it. Members who had just come back were also asked before those who had refused a moment earlier.
3. A dispute kept the thresholds of the grid's size at its start, which was during the split.

**Fix.** A verdict waits for a poll that reaches half the grid (`GridReach`). A panel that is cut off is dismissed, and a new one sits 10 s after the grid is back. Panels are drawn afresh, and counted by the grid's present size.

**What failed.** Polling only after a silence: a side of four drew no silent peer while its list was shrinking, in 1 of 401 jobs.
Counting peers that had shut down as cut off: a model testing this fix found that one liar then stalled new jobs. Listed peers that say goodbye no longer count.
Letting the small side certify its value with no conviction was rejected on paper, since that value would then win unseen.

**Test.** `SmallSidesTest`, with four and eight machines and splits of 40 and 120 s. It now demands the right value too, which 120 of 120 grids gave.

**Cost.** 24 small messages and a round trip for each verdict of a panel. If over half of a grid goes at once, a job with a dispute waits for 15 minutes.

**Still open.** A split of over 15 minutes: `SmallSidesTest.norThoseThatStayCutOffForLong` is expected to fail. See [what no rule can do](../limits-of-checks.md).
