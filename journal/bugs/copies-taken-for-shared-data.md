# An `any` took copies for shared data

**How it showed.** A search that copied its board with a constructor waited for the tasks to the left of its true one. With an endless one there it hung or failed, where 0.4.0 gave true.

**Found by** a model testing [the fix of hidden writes](any-hides-a-write.md).

**Cause.** An object counted as the task's own only if one of a few patterns had made it. And the limit on depth passed through an ordered join.

**Fix.** [The analysis](../ordering-any.md) now follows what the tasks were given, so any other object is their own. An ordered join passes over the limit on depth.

**Test.** `CopyingStylesTest`, and `aTaskWithNoEndThatOnlyMayWriteDoesNotFailTheJoin` in `OrderedAnyTest`.

**Cost.** A job with an `any` takes longer to load.
