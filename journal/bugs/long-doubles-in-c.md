# C's `powl` computed in `double`

**How it showed.** `powl(3, 39)` lost its last digits, and `expl(1000)` was infinite. Beside that, `%Lf` trapped, `__int128 %` did not link, and a state that pointed to what `gmtime` gave read zeros.

**Found by** a model testing the clients.

**Cause.** The C library has stubs for those functions, and keeps its printing of long reals in another archive. Debian's compiler library needs a stack guard that its C library lacks. The check of pointers compared only the job's own data.

**Fix.** The stubs are refused by name, the archive is linked, and `quarry.h` has a guard. A pointer into a library's data fails if the 32 bytes there have changed.

**Test.** `BoundaryTest`, from `long-power.cpp` on.

**Cost.** A program for which a `double`'s digits were enough must say `pow`.
