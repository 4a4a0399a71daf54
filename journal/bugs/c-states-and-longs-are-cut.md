# C states and numbers were cut without a word

**How it showed.** A task that passed its own array of structs on sent one element. A struct's open array was left behind. `sscanf` with `%ld` filled half an `int64_t`. Rust's `env::args` was empty.

**Found by** a model testing the clients.

**Cause.** A state's size came from its pointer's type. The compiler's warnings were dropped.

**Fix.** A task's own state travels whole. The other three are refused at the build, as are constants and shifts that need a `long` of 64 bits. Formats that differ only in name, such as `%d` for a `size_t`, still pass. `&all[0]` stays one element, since `&all[i]` is the usual way to give each task its own.

**Test.** `BoundaryTest`, from `own-array.c` on.

**Cost.** A program that only prints with such a format is refused too.

**Later.** A pointer to structs still sent one element, and `&all[0]` had only that element's pointers checked. Both exemptions are gone: see `pointer-to-structs.c` and `later-element.c` there. A `long` that overflows [fails at its line](../longs.md).
