# A job within the limits filled the peers' own heaps

**How it showed.** A depth-first search left 10 MB of tasks at each level. Peers stalled, and other researchers were told "busy". From the list of 0.2.0's known bugs.

**Cause.** Nothing bounded the sum of open graphs.

**Fix.** Open graphs share a fixed part of the heap by researcher. A step whose graph does not fit is tried again, on another peer first, and `status` says why.

**What failed.** With one limit, a second researcher's arrival put the first over theirs. The small steps that would have freed the large graphs were then refused too. Small graphs now have a margin of their own.

**Test.** `LargeGraphsTest.aJobWhoseGraphsFitNowhereSaysSoAndLeavesOthersTheirShare`, `SchedulerTest.graphsThatFillOneResearchersPartLeaveRoomForOthersAndForTheirOwnSmallSteps`.

**Cost.** A refused step is run again. A job that needs more open at once than all peers give it waits.
