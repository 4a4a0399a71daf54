# A garbled log holds up a start for 30 s (open)

**How it showed.** In the scenario `damage`, a peer refused connections for about 2 s.

**Found by** the check of promises.

**Cause,** by reading. A start waits 30 s for any gap in the log to pass, as if it were zeros. The check waits 30 s for a start, and then counts the peer as up. Forty databases with that scenario's damage caused no restart, and all twenty that were overwritten had such a gap.

**Fix.** Not applied: wait only 5 s for a gap that no sectors of zeros explain.

**Test.** None yet.
