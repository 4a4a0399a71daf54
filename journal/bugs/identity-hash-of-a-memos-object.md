# A memo's object had another hash code in each task

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** Tasks that gave `node(0).hashCode()` or `"" + node(0)` disagreed, and tasks that gave it for three different nodes agreed. Plain Java has one code for each. The same held for a memo whose value was such a code, and for a comparator that travelled.

**Found by** reading, and then shown against plain Java.

**Cause.** Each task counts identity hash codes up anew, and makes a memo's objects anew.

**Fix.** An object that a miss makes, or that can travel, is marked in the sign of its code. A task fails at the line if it asks for such a code or its text (`IdentityHashes`). Hash tables, `hashCode` methods, and a field that only `hashCode` and `equals` read do not count as asking (`HashSites`). Nor does a text that the same method only prints: the first fix refused that, and a model tester found it.

**Test.** `SharedObjectsTest`: the cases `IdentityHash*`.

**Cost.** A hash table of the author's own over such objects now fails, until their class has a `hashCode`. In a job with a memo, each constructor of a class that is no record makes one more call.

**What failed.** On paper: one code for all such objects makes their tables quadratic, and a code from the memo's key needs the key's own code at each miss.

**Not covered.** A job that caches such a code in another object, and then asks for that object's, still gets it. `KnownDifferencesTest` is expected to fail on that. To count the caching as asking would fail every job that interns its nodes and caches their keys' codes.
