# A true task of an `any` hid another's write

**How it showed.** Task 3 set `found[0]` and failed for it, task 7 was true, and the continuation gave -1 where plain Java gives 3.

**Found by** a model comparing jobs with plain Java.

**Cause.** A true task outweighs every failure. An `any` that answers at once cannot know whether a task to the left would write.

**Fix.** If the join's tasks, or any below them, may change static data or an object that another task holds, it becomes an `OrderedAny`: a `first` that passes over all failures but lost writes. [Which joins keep an order](../ordering-any.md) has the options, and what cycles need.

The first fix asked who could read the data, and knew only the continuations of the same task. A write stayed hidden from siblings and outer tasks, and in jobs with shared tasks.

A task that writes and is then stopped, by a limit or another rule, counts like one that throws.

**Test.** `OrderedAnyTest`, and the `Any` cases of `arrivals.java.txt`.

**Cost.** Such a join waits for the tasks to the left of the true one, has them checked, and runs one more continuation for each. That includes a search that changes shared data and undoes the change, or that the analysis cannot clear. A search of tiny tasks with such a board took 18 s on four peers, and 6 s in 0.4.0 (one run each, on shared cores).
