# `in >> x` stopped at a tiny number, or at a unit

**Found by** a model tester, who compared programs with their native builds.

**Seen.** A loop ended at `1e-50` for a `float`, and read nothing from `1.5cm`.

**Cause.** libc++ fails on underflow, and takes the letters of hexadecimal reals into a number.

**Fix.** It takes only decimal digits and one exponent, and fails only on overflow, as gcc's library does.

**Test.** `streams.cpp` in `GeneratedCallsTest`.
