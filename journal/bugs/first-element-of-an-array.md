# `&all[0]` gave a C task one element

**How it showed.** A task that was spawned with `&all[0]` read 0 from `all[2]`.

**Found by** a model testing the runtimes.

**Cause.** The state's size came from the pointer's type.

**Fix.** If the compiler knows the array, all of it travels, which is right whether one element or all were meant. If it does not, a number is refused. A struct still travels alone, as behind any other pointer.

**Still open.** Pointers in the later elements are not checked, since those may not have been set yet.

**Test.** `BoundaryTest`, from `first-of-an-array.c` on.

**Cost.** The first of `&parts[0]` and `&parts[1]` has a larger state. One number of a vector must be copied to a variable, if its index is a literal 0.
