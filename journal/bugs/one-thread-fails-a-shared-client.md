# One thread's mistake failed the other calls of a shared Java client

**How it showed.** A wait of `ChronoUnit.FOREVER`, or a `signed` callback that threw, made other threads' calls throw `IllegalStateException`, among them a submission that was saved.

**Found by** an independent tester (a model).

**Cause.** The callback and the handling of arguments ran on the client's one thread, where any exception is taken for a bug and fails all who wait.

**Fix.** The callback runs on its caller's thread, a long wait is capped, and an exception at the start of a call fails only that call.

**Test.** `ApiTest.oneThreadsMistakeFailsNoOtherCallOfASharedClient`.

**Cost.** None.
