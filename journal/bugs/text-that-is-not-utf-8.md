# Text that was not UTF-8 was changed, and fields vanished

**How it showed.** The manual's word count lost a word of a Latin-1 file: two names became one key.

**Found by** a model testing WebAssembly jobs.

**Cause.** Text was decoded with replacement, and an object kept the last of equal keys.

**Fix.** Both fail the task.

**Test.** `BoundaryTest`, `latin1.c` and `one-name-twice.c`.

**Cost.** None.
