# A pointer in a C task's state gave a wrong value

**Problem.** A state is copied byte by byte, and each task starts from the memory that the constructors left. A state that held `strdup("heap")` or a local array gave a child an address of zeros:
`strlen` gave 0, on every peer alike, so the grid would certify it. WebAssembly has no pointer type, so the worker cannot tell an address from a number.

| Option | Why not, or why |
|---|---|
| Search the bytes for words that look like addresses | A guess. The heap starts near 1.1 million, which is an ordinary bound of a range |
| Refuse every state whose type has a pointer | Pointers to literals, functions and constructors' tables are sound and useful |
| `__builtin_dump_struct` | Not built. It does not enter arrays, gives values and no offsets, and shows the members of a union as if all were in use |
| Give each task other addresses | Each access would need a mask or a second test |
| Change a bad pointer, so that following it traps | It spares a pointer that nothing reads, but silently changes an integer that was cast to `void *` |
| **Take the types from clang's debug information, and test the pointers as they are copied** | Chosen. It sees typedefs, nested arrays, packed structs, base classes and private members, such as that of `std::string_view` |

**How.** A first run of clang, without optimisation, prints the sources as LLVM text. In it each `quarry_bytes`, which every spawn calls, declares a global of its argument's type.
If any of these has pointers, a generated file with their offsets is linked in. Other jobs get the module that they got before. The worker did not change.

**Which heap is the task's.** `malloc` gives a task the gaps between the constructors' blocks, so no single address divided them. Wrapping `malloc` would slow each call, and walking its chunks would tie the check to one C library.
Instead a last constructor takes every gap, which costs one more page of 64 KiB in the starting memory. All that lies above is then a task's.

## The pointers that the first check missed

**Found by** a model testing the runtimes: a block that `malloc` reused after the task had freed a constructor's, a table that a function's `static` filled, and a `std::optional<std::string_view>`.

**Fix.** The check now doubts whatever the type allows. It tests each pointer of a union, each `uintptr_t`, and as many elements of an open array or as many structs as are copied. A template's sites are told apart by `__PRETTY_FUNCTION__`.
A pointer to writable global data or to the constructors' heap passes only if, at the task's end, all of the job's own globals and that heap are as the constructors left them.

| Option for that | Why not |
|---|---|
| Compare `sizeof(*pointer)` bytes | A `const double *` does not say how long its table is |
| Compare the one symbol, from the linker's map | A global vector leads on to the heap, and guessing pointers there is the scan that was rejected above |
| Make `free` ignore constructors' blocks | Mends one case of three |

**Cost.** Such a task compares its global data once, and `-flto` is dropped for jobs with pointers in their states. Three kinds of sound program fail, loudly: one that carries a pointer that it never follows, one with a number in a pointer or in such a union if that number is an address of the task's,
and one that points to a global table and changes another global.

Since [globals cannot change](../frozen-globals.md), a pointer to one always passes.

**What cannot be caught.** See [globals and casts](lost-globals.md).

**Rust** needed nothing. A state implements `Data`, which no reference or pointer does, and a closure that captures is no `fn`.

`PointersTest` and `BoundaryTest` have the cases.
