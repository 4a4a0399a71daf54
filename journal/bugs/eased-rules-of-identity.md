# Eased rules let wrong values through again (partly open)

**How it showed.** A tree that orders by identity codes in `long`s lost elements once it had travelled. A `@PerTask` array of zeros was not `==` to itself. A key that counted its hashing two objects deep counted too much. A C global that was written through a pointer to it was lost.

**Found by** a model testing the last fixes.

**Cause.** Each rule had been narrowed because its first form failed right programs.

**Fix.** Three are followed further. The array of zeros is open: refusing one that leaves unchanged also failed a right job whose task had counted nothing.

**Test.** `KnownDifferencesTest` and `set-through-a-global.c` in `BoundaryTest`.

**Cost.** None measured.
