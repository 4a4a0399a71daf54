# A peer that restarted itself kept the former peer in its heap

**How it showed.** Five failed reads restarted a peer that held large graphs. Over 500 MB then stayed alive, and a job that had fitted before waited for memory.

**Found by** a model tester, on real processes.

**Cause.** Each `Daemon` and each `WebServer` added a shutdown hook that was never removed, and both reach the peer.

**Fix.** A hook is an `OnExit`, which lasts only for its block. The web server has one for the process.

**Test.** `SelfRestartTest.thePeerThatWasReplacedLeavesTheHeap`.
