# A true task of an `any` hid another's write (open for outer readers)

**How it showed.** Task 3 set `found[0]` and failed for it, task 7 was true, and the continuation gave -1 where plain Java gives 3.

**Found by** a model comparing jobs with plain Java.

**Cause.** A true task outweighs every failure. An `any` that answers at once cannot know whether a task to the left would write.

**Fix.** If a continuation that waits for the join may read what the job may change, the join becomes an `OrderedAny`: a `first` that passes over all failures but forbidden writes. It is made of existing vertices, so no peer's rules changed.

A refusal at submission was rejected: the analysis cannot tell a write that is undone, or one to another list, so valid searches would fail. Here a wrong guess only costs time.

**Still open.** The write stays hidden if the writer then throws, if only a sibling or an outer task reads it, as in a recursive search, or if the job has shared tasks, where a task to the left may be a cycle. Ordering every `any` whose tasks share a list would cure the first two, but would make nearly every recursive search a `first`.

**Test.** `OrderedAnyTest`. Its case of an outer reader is expected to fail.

**Cost.** Such a join waits for the tasks to the left of the true one, has them checked, and runs one more continuation for each.
