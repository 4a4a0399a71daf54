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

**What is left.** Types do not say which member of a union is in use, what an integer means, or how many structs lie behind a pointer, so those are not tested. Nor is a pointer to a global that the task has changed.
Two sound programs now fail, loudly: one that carries a pointer to its own memory and never follows it, and one that keeps an integer in a pointer, if that integer is an address in the live stack or the task's heap.

**Rust** needed nothing. A state implements `Data`, which no reference or pointer does, and a closure that captures is no `fn`.

`PointersTest` has the cases. Four of them also ran with clang 14 and 22 under both `-O0` and `-flto`.
