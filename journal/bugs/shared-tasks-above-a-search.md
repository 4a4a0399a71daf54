# Shared tasks above a search took exponential time under `quarry run`

**How it showed.** A lattice of 441 cells, of which one called a search or a checked task, had no end. A grid gave the answer.

**Found by** an independent tester, a model.

**Cause.** A step is cut at every search and checked task, and a shared task that is cut never gets into the table. A peer merges equal tasks, but the sequential run did not.

**Fix.** It now remembers the outcome of each task whose step was cut inside a shared task, in an eighth of its heap.

**Test.** `Lattice` in `SearchEndsTest`.

**Cost.** Such tasks meet only at equal depths, and each takes a step, as on a grid. What they print is shown once.

**Later.** That table gave way to [running searches inline](cycles-through-searches.md), which also ends cycles through them.
