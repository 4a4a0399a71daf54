# A worker that could not be confined ran all the same

**How it showed.** On macOS and Windows it was started again without confinement. On any system, one whose confinement was refused or ignored took work.

**Found by** a model listing the known faults. The second case came from reading the code.

**Cause.** Working was put before safety, and the self-test was only shown.

**Fix.** The peer reads the worker's first report. If it can write files or start programs, or the system refused the confinement, it is ended and the peer offers no cores. `unconfined=yes` allows it.

**Test.** `WorkerStartTest`.

**Cost.** If the untried confinement of macOS or Windows breaks the JVM, those machines give nothing until their owners agree. The process that constructs the root of the owner's own HTTP job is still not confined there.
