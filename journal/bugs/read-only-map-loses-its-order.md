# A read-only sorted map lost its comparator

**How it showed.** A lookup in `unmodifiableMap` over a case-insensitive `TreeMap` gave 0 for 26 in another task. It was on the list of 0.2.0's known bugs.

**Cause.** Any read-only set or map was built again as a hash table.

**Fix.** A wrapper travels around what it wraps (`Wrappers`), and a view takes its kind from what it shows. Sorted collections are built again in their stored order (`Presorted`).

**Test.** `ReadOnlySorted`, `ReadOnlySets` and `WrapperFollows` in `SharedObjectsTest`.

**Cost.** None was measured.

**What failed.** The first fix refused any private collection class that showed no original. That caught the map of `partitioningBy`, which a pass over 50 of the JDK's views and collections found.
