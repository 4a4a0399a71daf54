# A search's test passed or failed by the garbage collector

**How it showed.** The row `Costly game` of `SearchEndsTest.itEndsWithinItsBudget` failed once in three runs, with 2.16e12 fuel against a budget of 2e12.

**Found by** a developer (a model), in a run of the whole module.

**Cause.** Workers in one process share a table that is freed when no job holds it. With a table that earlier rows had grown, two of the three workers walked
the cycle. With a new one all three did, in four runs of four. The budget had been taken from the first case.

**Fix.** The budget is 2.2e12: one walk for each worker, as the row `Costly chain` has. A worker that walks twice after the others still fails it.

**Test.** That row, alone and after the others.

**Cost.** The row no longer notices a third walk where two would do.
