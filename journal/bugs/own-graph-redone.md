# At f = 0, a parent ran its 10,000 children again and again

**How it showed.** One `allOf` of 10,000 values of 3.8 KB had run 260,000 tasks after four minutes, with no reason in `status`.

**Found by** a model testing long jobs, on real processes.

**Cause.** One member can certify any graph at f = 0, so a certified graph could copy only 64 MiB before its step was run again. That held for the peer's own shortcuts too, so each new run met the same end.

**Fix.** Every graph has [the same bound on memory](waiters-exhaust-heaps.md). Only one that came from another peer is redone at that bound, and the peer's own then waits.

**Test.** `ManyWaitersTest.aPeerGoesOnFromItsOwnShortcutWithNoCollusion`. `DoublingGraphTest` still has the cheat's graph.

**Cost.** A cheat's graph can take its researcher's share of the heap for a moment.
