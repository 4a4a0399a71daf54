# Shared tasks with equal hash sets are not shared (open)

**How it showed.** Held and Karp's recursion with a `HashSet` of visited cities ran millions of tasks, for 53,000 different ones. A `TreeSet` or a `BitSet` is shared.

**Found by** a model that wrote a researcher's jobs.

**Cause.** A job's hash sets iterate in their order of insertion, so that order is part of a task's bytes.

**Tried on paper.** Sorting a set as it enters a shared task would give wrong values: a parent may pair its own iteration with a list that the child made from the same set.
Sorting only sets whose order nobody has seen is sound, and needs a mark in each set.

**Test.** `SearchMemoryTest.tasksWithEqualHashSetsAreShared` is expected to fail.
