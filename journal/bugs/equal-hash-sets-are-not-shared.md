# Shared tasks with equal hash sets were not shared

**How it showed.** Held and Karp's recursion with a `HashSet` of visited cities ran millions of tasks, for 53,000 different ones.

**Found by** a model that wrote a researcher's jobs.

**Cause.** A job's hash sets iterate in their order of insertion, so that order is part of a task's bytes.

**Fix.** A shared task's hash set or map is written sorted if no code of the job can see its order, or that of a copy. `UnseenOrders` follows each record's field to all its uses. An earlier fix [changed orders that were seen](shared-tables-change-their-order.md).

**Test.** `SearchMemoryTest.tasksWithEqualHashSetsAreShared` and `EqualTablesTest`.

**Cost.** A table is still not shared if its keys can change, or if the job iterates over it other than to add up integers.
