# A worker whose pipe got no thread kept its steps for good

**How it showed.** The limit of processes struck for a few seconds as two of three peers started their workers. The job had no result a minute later.

**Found by** a model testing the custody of jobs, on real processes.

**Cause.** The error from starting a thread ended `WorkerPipe`'s reader before it had told of the worker's death. Waiting for an exit and sending code needed new threads too.

**Fix.** The death is told whatever ends the reader, and also if the reader cannot start. The rest uses the pipe's two threads.

**Test.** `FrozenWorkerTest.aStartThatFindsNoThreadIsTriedAgain`.

**Cost.** Orders wait while a chunk of code is read from the disk.
