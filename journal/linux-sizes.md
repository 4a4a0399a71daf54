# Linux's sizes for C and C++

**Problem.** Jobs were built for wasm32, where a `long` has 32 bits. [Checks](longs.md) failed a task where one lost bits, and each round of testing found more ways past them: eleven in the last.

**Decision.** C and C++ are built for wasm64. The translator knew 64-bit addresses already, from Python. About 400 lines of checks are gone.

| Option | Result |
|---|---|
| More checks | They do not converge: atomics, constants, templates and library code each needed another |
| wasm64 alone | A new silent family. WebAssembly packs variadic arguments, so `printf("%d %d", strlen(s), 7)` printed `12 0`. Four of six such habits went wrong in a prototype |
| wasm64, with 8 bytes for each variadic argument | All cases equal gcc. `VariadicCalls` widens the callers' side in the LLVM text, and a macro aligns `va_arg` |

**The libraries.** Debian has none for wasm64, so `wasm/build/compile` builds them from its source packages, in about 3.5 minutes of CPU time. They must be built with the same widening.
The jar carries them as a zip of 2.8 MB. Each build unpacks it into its scratch folder, so there is no cache that could go stale. Users need only clang and lld, of version 19 or later.

**Stray pointers.** Python's code looks at only the low half of an address. With that, a job's pointer that was off by 2³² read valid memory. So each load, store, copy and call of a job tests the upper half.
The same test also covers the first KiB, so a null pointer traps.

**Cost.** Not yet measured on quiet cores. A prototype took 6 to 11% more CPU time on the ten kernels of `benchmarks/wasm`.

A prototype measured up to 1.8 times the memory for data that is mostly pointers, so 1 GiB holds fewer of them.

**What is left.**

- Rust still has 32 bits. A prototype worked, but `rustc` has no 64-bit WASI target, so `std` (150 MB) must be built for each compiler with unstable flags.
- `long double` has 128 bits, for the 80 of x86.
