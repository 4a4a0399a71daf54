# Seconds at the limit of processes broke a peer until it restarted

**How it showed.** A peer called its disk hung for good, a job never ended, or payloads were never synced again.

**Found by** a model reviewing the design, and shown on real processes by another.

**Cause.** Idle disk threads ended, and starting one threw an error that nothing caught. The task and its callback were lost. Most periodic tasks set their next timer last, so any exception stopped them.

**Fix.** Disk and log threads start with the peer, and the disks answer whatever is thrown. `Repeater` repeats all periodic tasks, each job's tick is guarded by itself, and a download always has a timer. After an exception in a timer or callback, or a shortage of memory, the peer restarts once threads can start. An exception in a message's handler does not restart it, since a sender could use that.

**Test.** `RepeaterTest`, `SelfRestartTest`, `PayloadDiskContractTest` and `SqliteDiskTest.aWriteThatThrowsIsAnswered`.

**Cost.** An idle peer has up to 14 more threads. Restarts for bugs are ten minutes apart, so a second one may leave a job waiting that long.
