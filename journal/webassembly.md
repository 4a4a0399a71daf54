# Jobs in C, C++ and Rust

**Problem.** Most researchers do not write Java. WebAssembly gives their code confinement and the same bits everywhere, but has no fuel, no limit on depth, and leaves the bits of a NaN open.

## One engine and one worker

| Option | Why not, or why |
|---|---|
| A second worker with its own engine | The plan. Cuts, pacing, begun tasks, ranges and payloads would exist twice, and each later change to them too |
| Make the engine generic | Nearly all of its files know the codec, and others were changing them |
| **A bridge: one small Java job whose tasks call the module** | Chosen. It is some 70 lines, and sweeps, `replay` and JSON came with it. The price is one revision for both runtimes |

A second process would have halved the shared heap of every Java job, since workers divide one heap, and cost each peer another JVM. So one process has both runtimes' names.
A module that fills the heap ends that process, as a Java job does, and its neighbours start again. `peer` still links the runtime.

Values stay in the host, and a module holds handles. So neither the header nor the crate has a codec. A task travels as its function's name, which lets mended code run it.

## A translator of our own

These are times over `gcc -O2` for the ten kernels of `benchmarks/wasm`, which were written first. Each is the best of three or five in one JVM.

| Engine | Quiet AMD EPYC: geometric mean, worst | Busy Intel Xeon |
|---|---|---|
| V8 in Node 20, not metered | 1.01 to 1.06, 5.1 | 1.31 |
| Endive 1.3.1 with a flat memory, **not metered** | 1.66, 5.4 to 5.7 | 2.27, 7.5 |
| ours, metered, with the C library's `qsort` | 1.54 to 1.61, 3.8 to 4.1 | 1.80, 3.8 |
| ours as released, under `quarry run` | not measured | 1.89, 3.7, at a load of 60 on 32 cores |

A third round on the EPYC was disturbed by its host, and gave ours 2.36. Endive misses the target of 1.5 before any metering is added, though narrowly on the EPYC. It was never run behind a pass.
The types must be tracked to translate, so validation came almost free, and no library is needed.

| Tried | Result |
|---|---|
| `-XX:-DontCompileHugeMethods` | Kept. `malloc` was never compiled: the tree kernel went from 6.1 to 1.1 |
| A merge sort as `qsort`, in the header | Kept. The sort went from 3.8 to 1.3. It was the C library's algorithm, and as slow on V8. That kernel is therefore no longer untuned |
| A NaN in a local is tested only if it can leave its straight code | Kept. n-body went from about 2.3 to between 1.6 and 2.1 |
| An exact estimate of a method's size | Kept. A function of 8.5 KB had been split, with its locals in an array: Embench's picojpeg went from 9.0 to 1.9 |
| Testing NaNs at each store, as planned | Not built. A copy of the integer -1 through a float would change |
| Five shapes of the loop's test of fuel, or none; no test of a negative base; the memory in a field; eight JIT flags; `-O3`; no strength reduction or unrolling | All between 1.47 and 1.85, and none beyond the noise |

What remains, by the disassembly, is a bounds test for each access, and loop variables that the JIT keeps on the stack. The 19 programs of Embench gave a geometric mean of 1.82 on the busy machine, before the change for picojpeg.
The Lua interpreter, whose main function takes 20 KB, ran 5.6 times slower than gcc's: the quick compiler gives up on it, and the other takes seconds.

A task starts by copying the memory: 0.05 ms for the default 1.1 MiB, 1.2 to 1.3 ms with 16 MiB more, and 6 ms with 64. Tracking dirty pages would cost every store.

## Tight loops have no cheap cure

The guess was that testing bounds once before a loop would reach the target. To see the most that it could gain, throwaway builds left the tests out, which is unsafe.
Each row is one run of `compare.py` on two cores of the busy Xeon, where a kernel's ratio varies by about a tenth.

| Build | Geometric mean | heat | align | matrix | sort | sieve |
|---|---|---|---|---|---|---|
| as released | 1.90 | 4.0 | 3.6 | 2.1 | 1.5 | 1.3 |
| `Unsafe`, with one test for each access | 1.84 | 4.2 | 3.6 | 2.2 | 1.5 | 1.2 |
| no bounds tests | 1.72 | 3.0 | 3.1 | 1.6 | 1.5 | 1.3 |
| nor a test of fuel in loops | 1.53 | 3.1 | 2.1 | 1.4 | 1.2 | 1.3 |
| all tests, and an integer `select` by masks | 1.92 | 4.4 | 3.6 | 2.3 | 1.0 | 1.8 |
| all tests, and `Math.max` where a `select` of two locals is one | 1.92 | 4.4 | 2.6 | 2.3 | 1.6 | 1.3 |

So code with no bounds tests and no fuel test in its loops still just misses 1.5 and 3 here, and moving the bounds tests could gain a tenth at most. The last two rows each help one kernel and leave the mean alone. None was kept.

**A translation is not kept on the disk.** It takes 0.18 s of CPU for 11 KB of code in a fresh JVM, and 0.03 to 0.05 s in a warm one. For 244 KB of C++ with `iostream` and `regex` it takes 0.9 and 0.35 s.
A worker pays that once for a job. A cache would not save the JIT's work, and workers may write no files, so the peer would have to store classes that one worker made and the next runs unchecked.

## What was run

- The specification's tests at `wg-2.0`, without SIMD: 23,917 commands pass and none fails, with functions whole and split. 235 modules are refused for features outside Lime1, and 3,866 commands are skipped.
- Ten jobs, with odd NaNs, traps and recursion to the limit, gave the same bytes and fuel on x86 and on ARM under QEMU.
- `benchmarks/wasm/grid.py` on 12 peers gave the sequential values six times of six. Goodput against the same metered code was 0.35, 0.41 and 0.41, and with a liar and four kills 0.36, 0.38 and 0.41. The limit is 0.5 and the target 0.45.
  The sequential runs had only three cores busy. The cause of the gap was not looked for.
- The promise check, seed 16664, with 12 peers and a liar on three busy cores, ended all 206 jobs and found 35 violations. In 33 the check had sent its new kind `c-input` an empty file. Two were replies of 13 s after a blackout.
  With the input mended, seed 13396 on 5 peers gave no wrong end among 23 jobs in C. Two long Java jobs had not ended after three minutes, which counts as lost. Other work filled those cores, which
  probably starved the workers; that was not confirmed.
