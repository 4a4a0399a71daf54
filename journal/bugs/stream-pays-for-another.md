# A stream paid for another stream's source

**How it showed.** A loop of `Arrays.stream(big).limit(Arrays.stream(small).sum()).sum()` took 1 s, and failed as a task of ten minutes.

**Found by** a model testing the sandbox's fixes.

**Cause.** All open streams had one debt. The inner stream's end paid it, before `limit` could bound it.

**Fix.** Debts form a stack, and a stream's end pays the newest.

**Test.** `NestedStreamsTest`.

**Cost.** A stream that never ends may never pay. One that ends out of turn, or has no debt of its own, still pays another's.
