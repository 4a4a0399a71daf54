# A global that one C task set for another gave a wrong value

**How it showed.** `quarry_main` set `limit` from `argv`, and its tasks read 0. A continuation read 0 from a counter that the leaves had raised. A pointer that was cast to `int64_t`, or whose state was cast to `void *`, passed the check of types.

**Found by** a model testing the runtimes.

**Cause.** Each task starts from the memory that the constructors left, and nothing told a task's scratch data from what it meant for another.

**First fix.** The build reads the optimised LLVM text too. A global that one task can write, and another can read but never write, fails the first task that leaves it changed. An object in which the code stores an address has all its words tested as pointers if its type hides that.

| Option | Why not |
|---|---|
| Hand changed globals on, as `fork` does | It silently changes programs that rely on the documented fresh start, and helps no continuation |
| Trap a read of what an ancestor wrote | Every load pays, and tables that each task fills on first use would fail |
| Run a task again at other addresses, and compare | Stale pointers in padding and in unused elements would fail ordinary programs |

A model testing the fix showed right programs that its first form failed. It blamed a suspect global when any other changed, and took all results of one function, such as an `xmalloc`, for one object.

The root's set-up is caught even if tasks write the global too: a bound, a board, a map or a seed. That takes a task that reads it first on every path, and a function of the root's that writes it and that the task lacks. Tables that each task fills have that function, and scratch data is written first. A model testing this rule found more scratch that it refused: `free`, and a flag that both set alike. Those now pass. Letting `resize` and `realloc` pass too brought wrong values back, since they keep the contents.

**What that could not catch.** A global that both tasks update is a counter of its own in one program and a shared one in the next, with the same code. A task that first writes one part of a global may then read the root's other parts. An address that passes through other memory or arithmetic before it is cast is not followed.

**Files in a module that Cargo built** have no fix in the module. Making `std::fs` functions trap was built and taken out: rustc inlines `read_to_string` to its error, and leaves neither a function nor a text. Those that remain are merged, so that `exists` bore the name `remove_dir`.

**Fix.** That analysis is gone. [A task leaves its globals as it found them](../frozen-globals.md), in Rust too, and Quarry runs Cargo itself. Unseeded generators, which gave every task the same numbers, fail.

**Test.** `BoundaryTest`, from `set-for-a-child.c` on, and `ToolchainTest`.
