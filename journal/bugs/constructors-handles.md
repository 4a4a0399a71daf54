# A value that a constructor made became another value

**How it showed.** `static const quarry_value NOTHING = quarry_none()` was each task's own state.

**Found by** a model testing WebAssembly jobs.

**Cause.** Each run counted its handles from 1, and the constructors' numbers stayed in the memory that tasks start from.

**Fix.** The constructors' values stay, and a task's handles come after them.

**Test.** `BoundaryTest`, `constant-handle.cpp`.

**Cost.** Those values count towards the 256 MiB that a module may have at its start.
