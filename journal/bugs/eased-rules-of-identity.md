# Eased rules let wrong values through again

**How it showed.** A tree that orders by identity codes in `long`s lost elements once it had travelled. A `@PerTask` array of zeros was not `==` to itself. A key that counted its hashing two objects deep counted too much. A C global that was written through a pointer to it was lost.

**Found by** a model testing the last fixes.

**Cause.** Each rule had been narrowed because its first form failed right programs.

**Fix.** Three are followed further. Refusing each array of zeros that leaves unchanged also failed a right job whose task had counted nothing. So it counts as a constant only if no task writes to its field's arrays.

Marked arrays also met unseen inside the JDK, as keys, in records and in `distinct`. A small one that is never written, and holds more than zeros, may no longer be a task's value if the job has such a call.

**Test.** `KnownDifferencesTest` and `set-through-a-global.c` in `BoundaryTest`.

**Cost.** A job fails that returns such an array, and makes a set or map of any collection or stream, even of other things.
