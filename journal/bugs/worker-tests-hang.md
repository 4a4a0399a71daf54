# The worker's tests hung or timed out on a busy machine

**How it showed.** `ProcessWorkersTest` hung the build, `MemoryTest` timed out, and `RepeatabilityTest` took up to 191 s.

**Found by** a review of release 0.2.0.

**Cause.** The tests' workers ran at the lowest priority, and one test waited in a `join` that no timeout can interrupt. One of `RepeatabilityTest`'s JVMs gives every object the same hash code, so the worker's table of exceptions was one list until a collection happened to clear it.

**Fix.** These tests start their workers at the usual priority, and every wait can be interrupted. The test of a pause makes its step ask for an input, so the step cannot end before the pause arrives. The table of exceptions is gone.

**Test.** The three tests, with the same assertions.

**Cost.** None.
