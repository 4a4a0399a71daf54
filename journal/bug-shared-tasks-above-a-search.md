# Shared tasks above a search took exponential time under `quarry run`

**How it showed.** A lattice of 441 cells, of which one called a search or a checked task, had no end. A grid gave the answer.

**Found by** an independent tester, a model.

**Cause.** A step is cut at every search and checked task, and a shared task that is cut never gets into the table. A peer merges equal tasks, but the sequential run did not.

**Fix.** It now remembers the outcome of each task whose step was cut inside a shared task, in an eighth of its heap.

**Test.** `Lattice` in `SearchEndsTest`.

**Cost.** Such tasks meet only at equal depths, and each takes a step, as on a grid. What they print is shown once.

**Still open.** No step sees a cycle of shared tasks that passes through a search or a checked task, so it is walked down to the limit on depth. `Turnstiles` takes seconds
under `quarry run`, and had not ended on eight peers after 280 s. Its test is expected to fail. A cure would have to run searches inside a step, and none was tried.
