# `getopt` dropped the options of a sweep

**Found by** a model tester, who compared programs with their native builds.

**Seen.** A sweep puts its cells first, so `-n 1000` after them was ignored in every row.

**Cause.** musl's `getopt` stops at the first word that is no option.

**Fix.** The C library has its own `getopt` and `getopt_long`, with the order, results and messages of Linux.

**Test.** `formats.c` in `GeneratedCallsTest`.
