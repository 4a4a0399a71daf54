# Finished rounds sometimes ran again after a blackout

**How it showed.** A job of rounds ran 44 to 316 checked tasks again after a power cut of the whole grid, in 9 simulator seeds of 166. The answer was right each time.

**Found by** a review of release 0.2.0.

**Cause.** A holder replaces finished rounds with one certified graph of what is left, so each holder's ledger has another graph of the root. Of equally credible ones, a reader kept the last that it read.
But an earlier holder that later leaves an orphan's note moves its old ledger to the end of a home's list. The reader then began at that holder's round, and the facts of the rounds after it were in no ledger any more.
A resumed job reads the same ledgers.

**Fix.** Of two such graphs, `FactStore` keeps the one whose shallowest task is deeper, or whose tasks are some of the other's. Both are certified, so nobody can just claim that.

**Test.** `FactStoreTest.ofTwoGraphsTheOneThatHasGotFurtherIsKeptInEitherOrder`, and `KeptWorkTest.itDoesForRoundsOnEverySeed`. While it was expected to fail, that one stopped at its first seed.
It now runs 20, and all 300 with `-Drounds.seeds=300`, which takes minutes.

**Cost.** If two holders cut a task differently without knowing of each other, the deeper cut wins, though the other may have more work below it.

**What failed.** Ranking ledgers by the CPU time that they account for left 4 seeds of 300. That count starts again after some hand-overs.
