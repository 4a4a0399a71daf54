# A search's test passed or failed by the garbage collector

**How it showed.** The row `Costly game` of `SearchEndsTest.itEndsWithinItsBudget` failed once in three runs, with 2.16e12 fuel against a budget of 2e12.

**Found by** a developer (a model), in a run of the whole module.

**Cause.** Workers in one process share a table that is freed when no job holds it. With a table that earlier rows had grown, one worker took 1.44e12.
With a new one, another took 0.72e12 besides, and the total was too high in four runs of four. The budget had been taken from the first case.

**Fix.** The budget is 2.2e12, and no one worker may take over 1.5e12, which holds with either table.

**Test.** That row, alone and after the others.

**Cost.** The row no longer notices a third walk where two would do.
