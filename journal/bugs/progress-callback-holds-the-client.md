# A progress callback hung or failed every thread of the Java client

**How it showed.** A callback that called `status` blocked all calls. One that threw failed other threads' calls.

**Found by** a model testing the clients, on real processes.

**Cause.** It ran on the client's one thread.

**Fix.** The thread that waits for the upload runs it. If it throws, that upload gets no more bytes.

**Test.** `TrueRepliesTest.aProgressCallbackMayUseTheClientAndMayThrow`.

**Cost.** None.
