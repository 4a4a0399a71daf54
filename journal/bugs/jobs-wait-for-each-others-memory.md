# Jobs that each fitted alone waited for each other's memory

**How it showed.** Of six jobs with large graphs on three real peers, four said that a peer had no memory for them. In the simulator, three deep jobs on two peers never ended.

**Found by** a model filling peers' heaps.

**Cause.** Each job held the upper part of its graph, and none had room for the rest.

**Fix.** A job that lacks memory and has stood still for a minute drops its graphs, if another such job on that peer wins a lot. It gets little room there until the winner has left, or has lacked nothing for ten minutes.
The lot changes every five minutes. With the oldest first, one job that fits nowhere would stop all later ones.

**Test.** `LargeGraphsTest.jobsThatFitOnlyOneAtATimeAllEnd`.

**Cost.** A job that gives way repeats what its ledgers lack.

**Still open.** A job whose own open graphs fit on no set of peers waits. A liar could fill a peer with needless tasks of any job, so a full peer proves nothing. The cure is to keep idle graphs on disk.
`LargeGraphsTest.aJobWhoseGraphsFitNowhereEnds` is expected to fail.
