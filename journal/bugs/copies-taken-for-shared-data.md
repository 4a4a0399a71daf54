# An `any` took copies for shared data

**How it showed.** A search that copied its board with a constructor waited for the tasks to the left of its true one. With an endless one there it hung or failed, where 0.4.0 gave true.

**Found by** a model testing [the fix of hidden writes](any-hides-a-write.md).

**Cause.** An object counted as the task's own only if one of a few patterns had made it. And the limit on depth passed through an ordered join.

**Fix.** 0.5.0 followed what the tasks were given with a points-to analysis. Now [an `any` keeps no order](../ordering-any.md), so nothing asks what is shared.

**Test.** `AnyTest.aSearchThatUndoesItsChangesHoldsNoTrueTaskUp`.
