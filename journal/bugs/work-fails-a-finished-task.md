# `Measured.work()` failed a task that had its value

**How it showed.** A leaf drained its own queue, and its `work()` then threw.

**Found by** a model testing the clients.

**Cause.** `work()` is asked after the run, with no guard.

**Fix.** Such a task counts as no work. Asking before the run was rejected: every inner task would pay for it, and a `work()` that writes would change values.

**Test.** `JobPackageTest.aTaskThatHasUsedUpWhatItMeasuresKeepsItsValue`.

**Cost.** That job's percentage is too low.
