# A task leaves its globals as it found them

**Problem.** Each task of a C, C++ or Rust job starts from the memory that the constructors left. An analysis of LLVM text guessed which globals one task meant for another. It missed a global that two tasks update, a struct of which the root sets one field and the task another, and all of Rust. Each gave a [wrong value](bugs/lost-globals.md).

**Rule.** The build lists the job's globals from the linker's map, in a section of the module. After each task the worker compares them, the constants and the constructors' heap with what the task began with. `thread_local` is the way out. It is Java's rule with the languages' own mark, and it replaces 398 lines of analysis. A pointer to a global is now always safe in a state.

It refuses unmarked scratch data, caches and tables that are filled on first use. A dependency cannot be marked, so `--per-task` takes a global's or a crate's name.

## What the comparison costs

What has just compared equal need not be copied for the next task, so the comparison replaces the copy. A task that failed, or whose memory grew, gets a whole copy after it.

The table has the job thread's CPU time for each task of `benchmarks/wasm/start.c`, in three alternating runs on a busy machine.

| Table | 0.5.0, ms | Now, ms |
|---|---|---|
| none | 0.051, 0.048, 0.046 | 0.050, 0.045, 0.050 |
| 16 MiB of zeros | 2.00, 2.11, 1.81 | 2.12, 2.25, 1.89 |
| 16 MiB, constant | 2.64, 2.36, 1.69 | 1.88, 1.84, 3.26 |
| 16 MiB, `thread_local` | 2.32, 3.10, 2.71 | 1.91, 1.78, 2.12 |

No difference stands out of the noise. Marking the pages that a task writes would make large tables free, but every store would pay; it was not built. Constants cannot be skipped, since nothing stops a module from writing to them.

## A `thread_local` that only the root filled

The advice "make it `thread_local`" leads straight to this wrong value if the global was a setting. Only the rule for roots and the chosen one were built.

| Option | Why not, or why |
|---|---|
| Fail a child that reads the table and leaves it unchanged | It misses a child that sets one field and reads the root's other, which is the usual shape. Rust's accesses cannot be marked |
| Fail a read of bytes that an ancestor wrote | `if (!ready) fill()` and `if (!sign) sign = 1` are the same code, and only the second is wrong |
| No task that starts others may change one | It refuses every recursive task with scratch data, and leaves it nothing to write |
| A root that starts others may not change one | The first choice. Its advice for scratch data was to forward to a task, and a tester moved the set-up there and got zeros |
| Children inherit their parent's changes | A `thread_local` vector points into the parent's heap, and scratch data would swell every task |
| **A task that changes one must give a value, or start its own function again** | Chosen. The root never starts itself, so this replaces the rule for roots. A recursion keeps its scratch data. Any other task names it with `--per-task`, which leads to no trap |

**Not caught:** a recursion that fills a `thread_local` at its top level only, a task that fills one and gives a value, a `thread_local` total that leaves raise and a continuation reads, and settings inside the C library, such as `setenv`'s.

## Random numbers

The linker wraps the C library's generators, so a call through a pointer is seen too. A seed from a constructor does not count, as all tasks would share it. A global C++ engine falls under the rule above. A `thread_local` one fails at a draw until the task has called some engine's `seed`; only jobs with thread-local data pay for that test.
**Not caught:** a hand-written or Rust generator in a `thread_local`, and a second engine in a task that has seeded one.

## Cargo

The survey of Rust's calls now reads the linker's map of a build with nothing inlined. That covers dependencies and lists only what the job can reach, so a crate that merely contains file calls passes. The first guess was that such crates would have to be refused.
