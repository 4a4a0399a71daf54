# After a crash, three keepers lent the root at once (partly open)

**How it showed.** `GraphsTest.aCrashCostsATiledGraphOnlyItsLastFewSeconds` took 2.73 runs a step when the holder crashed, where it allows 2.3. No answer was wrong.
Of seeds 1 to 12, four took 2.27, six took 2.36 to 2.40, and two took 2.73 and 2.98. Only those two had any `loans_merged`. So most seeds miss the limit.

**The first cause, from the trace.** Three keepers lent the root within 2 ms, to three peers. These were told to take each other over while they still read the homes.
Only an open task is handed over, so each answered with an empty ledger and went on. See also [two holders of a root](two-holders-of-a-root.md).

| Tried, each by itself | Seed 1 | Seed 5 |
|---|---|---|
| Nothing | 2.73 | 2.98 |
| The reader ignores a holder's empty ledger (our first guess) | 2.90 | 3.05 |
| A holder that is still reading sends no ledger, and gives way. Of two that ask each other, the lower key stays | 2.37 | 2.74 |

With the last, one holder is left on seed 1. On seed 5 two of four are left, and run side by side for 12 s.

**The second cause, likely and not shown.** The root's ledger reaches its limit of 2 MiB after 7 s, before any shortcut has made it smaller, and the homes get almost nothing more until the crash at 10 s.
Three seconds on 16 cores are about 0.37 runs a step. `Folding.compacted` waits until the parts take 4 MiB or twice the graph's size, or free half of it, and knows nothing of the ledger's limit.

**Not tried.** A shortcut before the ledger is full, or a larger ledger.

**Test.** None forces either cause.
