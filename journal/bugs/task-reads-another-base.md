# A C++ task read another base class of its state

**How it showed.** A task that took the second base of its state gave -4 for 100.

**Found by** a model testing WebAssembly jobs.

**Cause.** The header asked only whether the call would compile, and then passed the address of the whole state.

**Fix.** The base's offset travels with the whole state. Copying only the base was rejected, since a task may cast back.

**Test.** `BoundaryTest`, `second-base.cpp`.

**Cost.** None.
