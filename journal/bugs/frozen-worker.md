# A frozen worker was never replaced

**How it showed.** After SIGSTOP to a worker, its peer said that it was working. With two members giving cores, a job of 2 s had no end in 150 s.

**Found by** a model testing cases from public reports, on real processes.

**Cause.** Nothing limited a worker's silence.

**Fix.** A worker that has a step speaks each second. One that has neither spoken nor used CPU time for 30 ticks is killed, and its steps start again. Before its first word it has 300 ticks.
CPU time alone would not do, since macOS does not give it and a paused step uses none. Words alone would kill a starved worker in a long collection.

**Test.** `FrozenWorkerTest.aStoppedWorkerIsReplaced` and `aWorkerWhoseStepIsPausedStays`.

**Cost.** One small message a second. A kept worker of 0.4.0 promises no such word. So a quiet worker is told to load a program that does not exist, and answers by asking for its code.
