# Six more calls of the C library differ with no error

**Found by** a model tester, who compared programs with their native builds.

**Seen.**

- `strptime` with `%Y-%j` succeeds, and leaves the month and day at 0.
- `mktime` ignores a `TZ` that the program has set.
- `(ACG)\1+` compiles under `REG_EXTENDED`, and misses `ACGACG`.
- `fetestexcept` gives 0 after a division by zero.
- `isinf` gives 1 for minus infinity, where glibc gives -1.
- `setlocale(LC_ALL, "")` chooses UTF-8, where glibc with an empty environment chooses C.

**Cause.** musl and its port to WASI choose otherwise than glibc, and no edit covers these.

**Fix.** None yet.

**Test.** One for each in `LibraryDifferencesTest`, expected to fail.
