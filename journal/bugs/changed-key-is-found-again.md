# A table that travelled found a key that it had lost

**How it showed.** A list was changed while it was in a `HashSet`. The next task found it there, where plain Java does not. A `hashCode` that counts its calls also gave other counts.

**Found by** a model comparing jobs with plain Java.

**Cause.** A table is filled anew where it arrives.

**Fix.** As a table leaves, `ChangedKeys` hashes each key that can change, and compares that with the table's stored code. The task fails if they differ, or if the hashing changed the key or a small part of it. Watching all that keys lead to took quadratic time on a graph. Stored codes cannot travel, since they may show addresses.

**Test.** `KnownDifferencesTest.aTableTravelsWithAChangedKey`, and the cases of `arrivals.java.txt` that begin with `Hash`.

**Cost.** Such keys are walked and hashed once more by each task that hands them on. A job fails even if it would only have iterated over the table, unless that is its result.
