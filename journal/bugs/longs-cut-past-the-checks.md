# A `long` was cut to 32 bits in eleven ways that no check saw

**Found by** a model tester, who compared programs with gcc's builds.

**Seen.** `emplace_back` of a large number into a `pair<long, int>`, an `atomic<long>`, `8L << 30` and `ftell` of 2.4 GB all gave certified wrong values.
`%lu` with a `uint64_t` shifted the later arguments if it went through the program's own logger.

**Cause.** Jobs were built for wasm32, and checks of the LLVM text guessed where a `long` lost bits.

**Fix.** C and C++ have [Linux's sizes](../linux-sizes.md), and the checks are gone.

**Test.** `LongsTest` demands gcc's value in every case, and `variadic.c` in `ProgramsTest` gcc's output.
