# Further calls of the libraries silently differed from Linux

**Found by** a model tester, who compared programs with their native builds.

**Seen.** `asinh` of a large negative complex number gave infinity, and `pow(complex(0), 0)` NaN. `exp(1000)` left `errno` alone. `strptime` lacked `%F`, `rand_r` gave other numbers, and a `thread_local`'s destructor never ran.

**Cause.** musl and libc++ stand in for glibc and libstdc++.

**Fix.** `wasm/build/edits` mends each in the libraries, and programs are compiled with `-fmath-errno`, as gcc's are. The manual lists the differences that are left.

**Test.** `formats.c` and `streams.cpp` in `GeneratedCallsTest`.
