# A cycle through a search or a checked task did not end

**How it showed.** A ring of three shared tasks, each of which played a tiny game, had no end on eight peers after 280 s.

**Found by** a model, while it fixed [long cycles](long-cycles-start-again.md).

**Cause.** Every step was cut at a search or a checked task. So no step saw the cycle, and no shared task above one was ever finished within a step and kept.

**Fix.** Within a shared task both run inline, and a cycle's solver takes them as any other call.
A host gives a search up after 100 ms, or as long as the step has run or is to be patient, and cuts there. `quarry run` needs no table of its own for [such tasks](shared-tasks-above-a-search.md) any more.

**Test.** `Turnstiles`, `Subsets` and `Lattice` in `SearchEndsTest`. `InlinedSearchTest` compares random graphs with brute force, with liars, and at the limit on depth with steps of one call.

**Cost.** An inlined solver or search is repeated by its checker, on one core.
A long search below a shared task wastes 100 ms first, and may run again if that task is met again.

**What failed.** At first a host inlined them only in a deep task, or one that it had cut before. Each state of a wide, shallow table was then cut once, and 32,768 of them had no end on eight peers after 130 s.

This fix also [hid the tasks after a long search in a cycle](long-search-in-a-cycle-hides-siblings.md), and [began each step's games with an empty table](inlined-games-start-cold.md).

**A changed test.** In `SearchTest.roundsHandBackWhatTheyCannotCarry` a liar asks the checkers for the root's outcome at once. They used to stop at the search, so that rounds began after all. Now they give the right value,
so the test asks for rounds in a second run with no liar.
