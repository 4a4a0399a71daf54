# Thousands of equal tasks killed or froze peer after peer

**How it showed.** An `allOf` of 20,000 spawns of two tasks exhausted two peers' heaps. An `anyOf` of 90,000 spawns of three left peers silent for up to 43 s.

**Found by** a model testing the core, on real processes.

**Cause.** Equal tasks are one node with many edges. Removing one edge queued work for all the others, and telling one walked the whole graph.

**Fix.** Such work is queued once for a node. A graph grows once, after all its edges to the node have been told.

**Test.** `TaskGraphTest.equalTasksCostInStepWithTheirNumber`.

**Cost.** A node's parents are a set, which takes about 100 bytes more. An `anyOf` of distinct tasks still walks its graph for each result.
