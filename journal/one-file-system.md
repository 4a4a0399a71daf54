# One file system, and libraries that match Linux

**Problem.** WASI's calls on files were written twice, for programs and for Python, and each copy had its own faults. Beyond them, musl and libc++ differed from glibc and libstdc++ in ordinary calls.

**Decision.** `quarry.wasm.files` has the calls, with Linux's rules for paths, modes, listings and errors. Programs and Python each give it only a tree of names.

| Option | Result |
|---|---|
| One tree for both | Not built. Python's is read-only and looks inputs up one at a time, since a task starts in milliseconds. A program's lists all inputs once, and can change |
| Wrappers that each build compiles | That is how `rand` is done. They cannot reach inside `printf` or a C++ stream, and must compile under the user's flags |
| Edits to the libraries' sources | Chosen, since they are built here anyway. `wasm/build/edits` has them, and an edit that no longer matches stops the build |

**What cannot be the same fails the job,** and not only the call, since programs seldom look: an unknown conversion, a name that is not UTF-8, a shared writable mapping, and too many open files.

**Kept on purpose.** Missing folders are still made as needed, because a job cannot be given an empty folder to write into.

**How it is checked.** `GeneratedCallsTest` builds four programs with gcc and with Quarry. Each draws about 2,000 calls from a seed: on names, descriptors and listings, on stdio, on formats and options, and on C++ streams.
They were written with the edits, by the same model, so they show only the differences that it thought of. Sixty seeds of each gave gcc's output.

**Real programs.** ent, FastTree, PicoSAT, MiniSat and a Fortran program gave gcc's results on one input each. Six more did not build, with clear errors: Prodigal (`getpid`), Qhull (`setjmp`), CaDiCaL (`dup2`), LZ4 (`chmod`), ClustalW (`L_tmpnam`) and FIGlet (`__BEGIN_DECLS`).

**Not tried.** Refusing `long double`, gcc's distributions and sorting order, and Linux's numbers for `errno`. Rust programs keep the C library of their own compiler.
