# Six more calls of the C library differed with no error

**Found by** a model tester, who compared programs with their native builds.

**Seen.**

- `strptime` with `%Y-%j` succeeds, and leaves the month and day at 0.
- `mktime` ignores a `TZ` that the program has set.
- `(ACG)\1+` compiles under `REG_EXTENDED`, and misses `ACGACG`.
- `fetestexcept` gives 0 after a division by zero.
- `isinf` gives 1 for minus infinity, where glibc gives -1.
- `setlocale(LC_ALL, "")` chooses UTF-8, where glibc with an empty environment chooses C.

**Cause.** musl and its port to WASI choose otherwise than glibc, and no edit covered these.

**Fix.** Each now gives glibc's result, or fails the job:

- `strptime` completes a date from whichever fields it has read. A week's number, which musl threw away, fails.
- `TZ` may be UTC or a fixed offset, and any other zone fails. Summer time was left out, since glibc takes its rules from files.
- Any pattern may refer back. `\d`, `\t` and `\x` are only letters, as in glibc.
- `fetestexcept` fails. WebAssembly has no such flags, and tracking them would slow every operation.
- `isinf` gives the sign. The default locale is C, in which only ASCII converts to wide characters.

**Left.** A named locale acts as `C.UTF-8`. Failing there would stop the many programs that ask for `en_US.UTF-8` and never notice. The manual lists it.

**Tests.** `LibraryDifferencesTest`, and `ProgramsTest.whatItCannotDoFailsIt` for the failures. The test that wanted gcc's flags from `fetestexcept` now wants that failure.
