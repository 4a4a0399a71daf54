# Shared tasks with equal hash sets were not shared

**How it showed.** Held and Karp's recursion with a `HashSet` of visited cities ran millions of tasks, for 53,000 different ones.

**Found by** a model that wrote a researcher's jobs.

**Cause.** A job's hash sets iterate in their order of insertion, so that order is part of a task's bytes.

**Fix.** A hash set or map is sorted in place as one shared task gives it to another, if nobody has looked at its order. Sorting all would give wrong values: a parent may pair its own iteration with a list that the child made from the same set. An unchanged copy of a set that was looked at keeps its order too.

**Test.** `SearchMemoryTest.tasksWithEqualHashSetsAreShared`, and `SharedTaskKeepsAnOrderThatWasSeen` in `language.java.txt`.

**Cost.** A table is still not shared if its maker iterates over it first, or if its keys can change. A sorted one no longer lines up with a second that was filled alike, which Java does not promise. A model testing the fix showed that for a root's tables, so only shared tasks sort.
