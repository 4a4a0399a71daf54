# A stack overflow made other jobs fail, and was called a bug in Quarry

**How it showed.** After one job's overflow, other jobs failed with a certified `NoClassDefFoundError`. `Pattern.compile` and the loader turned an overflow into an outcome that depended on the JIT. `run` blamed itself, and `status` named no cause.

**Found by** a review of release 0.2.0.

**Cause.** The overflow struck a class that was being initialised, which the JVM then refuses for good. The worker lived on, and only a `VirtualMachineError` counted as the machine's.

**Fix.** `MachineErrors` says which errors are the machine's, lost classes among them, and neither a step nor a load turns one into an outcome. A worker that meets a lost class ends. After an overflow the worker reports it and ends, its other steps start again, and the job goes on trial in the second worker.

A stack trace keeps only its innermost frames, so each of the author's lines that can go deep in the JDK has a handler that names it. `run` and `status` give that line.

**Test.** `SpoiltWorkerTest`, `JdkCallsTest.anOverflowInsideTheJdkNamesItsLine`.

**Cost.** A job that overflows can end a peer's shared worker twice before it is kept apart, and the steps beside it run again. On the grid it waits until it is cancelled: how deep a stack gets differs between machines, so an overflow cannot be certified. Such a line takes 7 more bytes. A method of over 2,000 instructions gets no handlers, so no line may be named.

**Rejected.** Letting the other steps finish first keeps them in a process whose shared tables may be half written. A longer limit on stack traces would make one overflow fill the heap.
