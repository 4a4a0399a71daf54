# Games below shared tasks began each step with an empty table

**How it showed.** 200 shared tasks scored neighbouring positions of one game. `quarry run` had no end after 240 s, where it had taken 27 s.

**Found by** a model that tested [the fix for cycles through searches](cycles-through-searches.md), which caused it.

**Cause.** Inlined searches got a new memory in each step, so that a checker would have no more to do than the host.

**Fix.** An inlined game uses the worker's table, as any probe does. The table changes no result, and a check of such a step may already pass the claimed fuel, and keeps what it proved.
Only the best leaves of branch and bound stay the step's own, since a checker without them would start its walk anew at each try. The job now takes 6 s.

**Test.** `aGameUsesWhatEarlierStepsProvedAndItsCheckerNeedNot` in `InlinedSearchTest`.

**What failed.** With the table alone, a known score still cost most of a search: each probe walked its whole proof to write advice that nobody read. An inlined probe now writes none.

**Cost.** A checker whose table lacks what the host's held searches it again, with no advice on the order of moves.
