# After a blackout, a stale ledger could still send a job back by several rounds

**How it showed.** In seed 113 of `KeptWorkTest.itDoesForRoundsOnEverySeed`, 24 tasks that had long been checked ran again. The answer was right.

**Found by** that seed, when a change to the length of a status text moved the simulator's timing.

**Cause.** [The graph that has got further](rounds-run-again.md) won only among ledgers of the same rank. But the ledger of a holder that the reader was told of ranks higher,
and that holder's graph was of round 1 where another's was of round 22.

**Fix.** Among equally credible graphs, progress now comes before being named.

**Test.** `FactStoreTest`, and that seed.

**Cost.** That of the earlier fix, in more cases: if two holders cut a task differently, the deeper cut wins, now also against the named holder's copy at the homes. A member who writes such a graph to the homes can so cost a recovery all the finished work in that ledger, but never a right answer.
What a live holder hands over still outranks both. [A test of such a member](rival-cut-hides-finished-work.md) came later.
