# Branch and bound never ended if a needless node filled the heap

**Found by** a model tester, on a grid of honest peers.

**How it showed.** `quarry run` took 2 s, and the grid had no outcome after 22 minutes.

**Cause.** A host that cut the first step opened later branches, to see which were worth a task, before it knew a leaf that prunes them. It died there, and its checker did not. The parts that it lent would have died in the same way.
Reading showed a second fault: the checker of a last try could not parse its cut and ran nothing, so a search whose *needed* node fills the heap never failed.

**Fix.** See [work ahead of need](../work-ahead-of-need.md). The checker of a needed part's last try now walks that part.

**Tests.** `NeedlessWorkTest.aBranchIsPutOffUntilItIsKnownToBeNeeded` and `aNeededNodeThatKillsItsHostKillsTheCheckerOfItsLastTry`.
