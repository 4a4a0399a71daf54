# A program with a main is one task

**Problem.** Even `hello.c` was refused. Researchers who know HTCondor or BOINC have programs that read files and print, and had to rewrite each as tasks.

## Where the files live

| Option | Why not, or why |
|---|---|
| A file system in C, linked into the module | It needs no change to workers, but serves neither Rust nor a module that was built elsewhere |
| Real files in a sandboxed folder | A worker may write no files, and the order of a folder's names would differ between peers |
| **WASI's calls, answered in Java from the job's inputs and from memory** | Chosen. A module that exports `_start` is a program, whatever made it |

A program's constructors run inside its task, since they may print or read. So there is no snapshot, and no check of globals.

## What would have been silent

| Case | Choice |
|---|---|
| Standard input that nobody gave | It fails at the first read. An empty one would hide that `< data.txt` was lost. Reading the command's own input unasked would hang in scripts |
| `srand(time(0))`, `random_device` | They fail, since every row would get the same numbers. Seeding them from the arguments was the other choice, and equal rows would still have been equal |
| Rust's `HashMap`, which asks for random keys | It gets fixed keys, if `hashmap_random_keys` is on the stack. So a Rust program is linked without inlining its library |
| CPU time | PicoSAT and MiniSat read it in every run, so it cannot fail. It follows the count of instructions, so that a loop with a time limit ends, at the same point on every peer |
| `rand` | WASI's library has another generator than Linux's, so a seeded simulation would have printed other numbers. It is replaced by Linux's |
| `std::default_random_engine` | It is another engine in LLVM's library than in gcc's, and a tester got 193084 for 67228. A header now names gcc's |
| A write to an input | It fails the job. An error code would go unread |

## C++ exceptions

The translator has no exception instructions, and Debian's C++ library for WebAssembly is built without them. `-fignore-exceptions` compiles `try` and drops the handlers, and a throw fails the job.
That is enough for MiniSat, which throws only when it runs out of memory. Debian's library also lacks `<fstream>`, but all of that is templates, so a header turns it on.

## Tried

PicoSAT 965 and MiniSat 2.2.1 from Debian's sources ran unchanged. On a random formula of 250 variables MiniSat had the native build's 405,459 conflicts. A sweep of PicoSAT over twelve formulas on four peers gave the native output and status in each row.
One Fortran program with list input and a format ran through `f2c` and `libf2c`.

Allowing calls of undeclared functions, as gcc 12 does, was a mistake: zlib then called `lseek` with the wrong type, and trapped at run time. The compiler's error is clearer.
