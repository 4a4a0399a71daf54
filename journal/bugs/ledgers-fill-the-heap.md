# Ledgers fill the heap beside a liar (open)

**How it showed.** `quarry lab sim chaos-all --peers 24 --seed 9300473` exhausted a heap of 4 GB after 176 simulated seconds, at 00812444. Its liar invents results. It was not tried on real processes.

**Found by** a model tracing a batch of seeds that had timed out.

**Cause.** Not traced. The heap held 477,000 entries of ledgers, and 228,000 `LedgerLookup.Said`.

**Fix.** None yet.

**Test.** None yet.
