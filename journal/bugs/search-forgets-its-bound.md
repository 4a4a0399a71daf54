# Branch and bound forgot its best solution (open for later solutions)

**How it showed.** Eighty searches of a third of a second never ended beside 8,000 tiny ones.

**Found by** a model that wrote a researcher's jobs.

**Cause.** The best leaf lived only in two caches, of 8 searches on a peer and 64 in a worker. Parts that waited then ran with no bound.

**Fix.** Each part carries the best leaf of the cut that made it. A search that ends in one step takes no place in either cache, and a worker keeps 4,096. A peer keeps about 1,000 for each job, and tells its neighbours eight at each tick, in turn.

**Still open.** A leaf that is found after a part was made reaches it only through those caches. It is lost if all peers that know it restart before any unfinished part is cut again. A cure needs the holder to read leads back from the finished parts in its graph.

**Test.** `SearchMemoryTest.aPartKeepsItsBoundOnAWorkerThatHasForgottenEverything` and `LeadsTest`. `andOneThatAnEarlierPartFoundLater` is expected to fail.

**Cost.** A part is longer by one path, which a worker that lacks it follows once.
