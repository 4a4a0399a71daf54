# A total in an `int_fast32_t` wrapped, and `%d` shifted the arguments

**Seen.** `uint_fast32_t side = 100000; side * side` gave 1410065408 in a job, and 10000000000 with gcc on Linux. An `int_fast16_t` even had 16 bits.
`sprintf(text, "%d,%d", (int64_t)1, 7)` gives `1,7` natively, and did not in a job, where the second `%d` read the upper half of the first number.

**Fix.** Two small headers stand before the C library's, and give the fast integers and their formats the 64 bits that they have on Linux. No check is needed for a type that has the right width.
The values of `std::mt19937` have that type, so `%u` with a draw would have begun to shift arguments. That is how the second bug was found. Clang warns of such a format, and the job is now refused with its line.

**Test.** `fast-integers.c`, `fast-integers.cpp` and `narrow-format.c` in `BoundaryTest`. All three failed before.
