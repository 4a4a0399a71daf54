# A write to a read-only descriptor succeeded

**Found by** a model reviewer.

**Seen.** `write` gave 1 where Linux gives -1.

**Cause.** Descriptors did not keep their mode.

**Fix.** They do, and each call checks it.

**Test.** `descriptors.c` in `GeneratedCallsTest`.
