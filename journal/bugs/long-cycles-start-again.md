# Long cycles and chains were given up and started again for ever

**How it showed.** Four jobs that took 12 to 57 s under `quarry run` had no end on eight peers: a cycle of shared tasks, a deep chain of them,
a game with a large drawn region, and a large game in which a player may pass.

**Found by** an independent tester, a model, after the fixes for [cycles](cycles-never-end.md) and [drawn games](drawn-games.md).

**Cause.** A host stopped after about 7 s and a checker after 15 s, trusting that the next try would start with a fuller table. But no table holds a cycle or a chain
until all of it is done. Also, a host searched its whole stack for spare tasks every 250 microseconds, which took longer than that in a deep one.
And the second walk of an endless probe kept every position in the heap.

**Fix.** A step's limits leave out the most work that it has had under way in this sense, up to the fuel of one task for a host and twice that for a checker.
A deep stack is searched less often. The second walk forgets old answers that met no cycle and are easily found again.

**Test.** `Costly` in `SearchEndsTest`. The last two changes only save time and memory, and were tried on the tester's jobs.
On eight peers that shared three busy cores, the four jobs end rightly in 44, 45, 83 and 125 s. A game with a pass that takes 26 s on one thread, and had filled the heap, took 162 s.
That is over the aim of two minutes. By reading, each machine may search the game once more behind the pass before a step sees the cycle.

**Cost.** In a job with shared tasks or a game with cycles, a liar can ask a checker for minutes of work in place of 15 s. A step may hold a core that long, and a crash loses it.

**What failed.** At first, a walk that met the limit on depth and began again further out counted as saved work, so a ring of 60,000 states still did not end.

**Later.** That left [cycles that take more fuel than one task may](longest-cycles-never-end.md).
