# A stream paid for another stream's source

**How it showed.** A loop of `Arrays.stream(big).limit(Arrays.stream(small).sum()).sum()` took 1 s, and failed as a task of ten minutes.

**Found by** a model testing the sandbox's fixes.

**Cause.** All open streams had one debt. The inner stream's end paid it, before `limit` could bound it.

**Fix.** Each stream has its own debt, found by its first stage. A stack of debts came first, and failed when the older of two streams got the `limit`. A weak reference for each stream made a loop of short ones six times slower, so the newest is held apart.

**Test.** `NestedStreamsTest`.

**Cost.** A stream that never ends never pays.
