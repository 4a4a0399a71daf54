# Catching a faulty machine stalled a job at f = 0

**How it showed.** Once the machine was shunned, one parent was done again and again from the same child, for minutes.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** Two rules said whether a fact rests on liars alone: one for its votes, and one for its sources. A child could be sound by the first, and make its parent void by the second.

**Fix.** Sources are built so that a fact is sound whenever all its parts are. Those of shunned hosts are merged only where that keeps them sound.

**Test.** `SourcesTest`, `CaughtCheatTest`. In 60 seeds of the first reproduction no job stalled, and the longest with a caught machine took 34 s against the usual 22.

**Cost.** Up to 64 KiB more on a fact that rests on shunned hosts.

**What failed.** The first reproduction also demands that the machine is caught, which audits often missed in so short a job. That was [a bug of its own](frequent-cheat-goes-uncaught.md).
