# A true task of an `any` hid another's write

**How it showed.** Task 3 set `found[0]` and failed for it, task 7 was true, and the continuation gave -1 where plain Java gives 3.

**Found by** a model comparing jobs with plain Java.

**Cause.** A true task outweighs every failure. An `any` that answers at once cannot know whether a task to the left would write.

**Fix.** 0.5.0 made such a join wait for the tasks to the left, which hung right searches and slowed others (18 s against 6 s on four peers). Now [an `any` keeps no order](../ordering-any.md), so -1 is the value of trying task 7 first, and `quarry run` names the write that it passed over.

**Test.** `AnyTest`, and the `Any` cases of `arrivals.java.txt`.
