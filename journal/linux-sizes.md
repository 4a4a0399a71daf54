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

**Cost.** The ten kernels of `benchmarks/wasm` take 1.14 times the CPU time of 0.6.0 with its checks. That is the median of five alternating rounds' geometric means, which were 1.09, 1.14, 1.22, 1.04 and 1.28.
By each kernel's best time it is 1.17. The time is that of the job's thread, on three cores of a busy AMD EPYC, so single ratios are noisy. An earlier run, beside builds on the same cores, gave 1.27, 1.01 and 1.34.

| Kernel | queens | nbody | matrix | heat | option | align | sort | hashing | sieve | trees |
|---|---|---|---|---|---|---|---|---|---|---|
| Median of new over old | 1.00 | 1.13 | 1.26 | 1.47 | 0.93 | 1.12 | 1.09 | 1.14 | 1.11 | 1.00 |

A prototype without the test for null pointers cost 6 to 11%. That test adds a sum to each access, and was not timed alone. Nor is a constant address folded yet, as it is with 32 bits.

A prototype measured up to 1.8 times the memory for data that is mostly pointers, so 1 GiB holds fewer of them.

**What is left.**

- Rust still has 32 bits. A prototype worked, but `rustc` has no 64-bit WASI target, so `std` (150 MB) must be built for each compiler with unstable flags.
- `long double` has 128 bits, for the 80 of x86.
