# A `long` that overflows fails at its line

**Problem.** A `long` has 32 bits in WebAssembly. The sum of 1 to 100,000 gave 705082704, where gcc gives 5000050000.

| Option | Why not, or why |
|---|---|
| Refuse every variable of type `long` | Most such programs are right |
| Give `long` 64 bits | The C and C++ libraries for this target are built for 32 |
| Clang's sanitizers as they are | They test `int` and `uint32_t` too, so every hash fails |
| Their list of ignored types | It needs clang 20, and leaves out shifts and reals |
| **Let the sanitizers test everything, and keep the tests of longs** | Chosen. Each test names its types, which LLVM text otherwise lacks. The optimiser drops a test whose call is gone |

Only the last was built. The sources are now parsed once, not three or four times: the later passes start from that text.

## Cost

The ten kernels of `benchmarks/wasm` ran against 0.5.0's modules, in three alternating pairs on a busy machine.

| Kernels | Time against 0.5.0, geometric mean | Note |
|---|---|---|
| as they are, with no `long` | 1.05, 1.02, 1.12 | noise: nine have as many instructions as before or one more, and the matrix product has six more |
| with `long` for their `int`s | 1.14, 1.18, 1.08 | the matrix product takes 1.7 to 1.9, the stencil 1.6 to 2.1, and the alignment 1.3 to 1.4 |

Rust's `usize` has the same fault, and rustc has only one switch for all integers. With it `collatz.rs` took 2.34, 2.52 and 2.07 s, against 1.97, 1.94 and 1.78 s.

## Wrong guesses

- **That a test would tell `size_t` from `unsigned long`.** For `size += other.size() + 1` clang says `unsigned long`. So in a source that never writes that type, each one counts as a `size_t`.
- **That `long` arithmetic has the type `long`.** With 32 bits, `total += an_unsigned` is unsigned, and natively it is not. Such an expression is computed again in 64 bits where it becomes a `long`, a 64-bit integer or a real.
- **That casts are tested.** They are not, so the type is read from the source. The debug information points at the cast in C, at its operand in C++, and at the name of a macro in both. So every narrowing in a macro's call is tested if that has a cast to `long`.
- A negative `char` added to a size was first taken for a large number, which failed a right program. And a job in a folder named `c++` was taken for the library, and had no checks.

## What is not caught

- A total in a `size_t`. It wraps exactly as the usual `hash_combine` does, which must keep working.
- A cast in a nested macro or in a header of macros only, and a cast from `unsigned` to `long`, which leaves no instruction.
- A negative `long` that is compared with an `unsigned`, or divided by one.
- Unsigned constants that the compiler computes, and code that asks for the width, as `LONG_MAX` does.
- Rust's `as`.

`LongsTest` compares 62 computations with gcc. Only clang 22 was tried.
