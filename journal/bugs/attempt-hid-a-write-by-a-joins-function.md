# An attempt hid a write by a join's function

**Found by** a model tester, against plain Java.

**How it showed.** The function of `Step.all(65, ...)` added a row to a shared list and threw. An attempt caught that, and its continuation saw an empty list.

**Cause.** A failed call was searched for such a change only if it was a task or a continuation. A range of one index fails with its function's exception, and so does any range at a limit.

**Fix.** Every failed call that has unpacked the job's objects is searched.

**Test.** `KnownDifferencesTest.aJoinsFunctionWritesAndThenFails`.
