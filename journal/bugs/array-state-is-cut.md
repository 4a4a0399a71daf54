# An array as a C state was cut to one element

**How it showed.** The sum of an `int[8]` was 64882 for 36.

**Found by** a model testing WebAssembly jobs.

**Cause.** The header copied `sizeof(*state)` bytes.

**Fix.** An array is copied whole. A pointer to a number that is not written with `&` fails, and an array parameter does not compile, since neither says its length. A state is now also aligned as its size allows.

**Test.** `BoundaryTest`, `array.c`, `array.cpp`, `open-array.c` and `aligned.cpp`.

**Cost.** A pointer to one number must be written `&*pointer`, unless it is the task's own state. An array of variable length is refused. A pointer to the first of several structs still gives one struct.
