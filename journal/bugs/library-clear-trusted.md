# A library's `clear` was trusted to forget everything

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A tester (a model) had each task clear a static object of Commons Math or fastutil, and seven programs silently differed from plain Java. A cleared hash table keeps its capacity, and so sums its values in another order. `DescriptiveStatistics` keeps its window, and a generator's `clear` keeps the whole generator. The same tester found that a cleared Guava `Multimap` or `Table` failed, though 0.2.0 ran it. While fixing this I found that a task could pass on a view of such an object, which later tasks change in plain Java.

**Cause.** Any class in four packages counted as forgetting, by its name. A `Multimap` did not, since it is no `Collection`.

**Fix.** No package is trusted. As a task ends, the reset is made on its copy and on a fresh one, and the two are compared (`Reset`, `Remains`). If they are alike, the next task starts as in plain Java. A number that the reset leaves may differ if each task assigns to it before it reads it, which is checked too. A task that passes on a view of the object fails.

**What failed.** That check alone refuses every cleared `IntArrayList`, whose array keeps its length and old elements. No check can show that these do no harm, since a job never runs a task on what another left. So `SpareRoom` lets an emptied collection's arrays differ if all its uses are calls whose results the collection's interface fixes. That still trusts a collection to do what its interface says, as the codec does. It names three kinds of object whose interfaces do not say enough: fastutil's queues, `HashBiMap` and `DescriptiveStatistics`. A generator is tried with one seed, so `setSeed` counts only in Commons Math.

**Test.** `StaticsTest.aLibrarysResetsAndCachesShowNothingOfOtherTasks`.

**Cost.** For each such object, a task pays one more copy, two resets and a comparison. A task fails if it iterates over a library's static hash table that has grown, even if the order does not matter to it.

**Later.** A tester found that `forEach(S::add)` counted as an unknown use, and refused programs that 0.2.0 ran. Uses are now followed into a lambda (`FilledByAMethodReference`).
