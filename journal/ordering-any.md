# Which `any` keeps an order

An `any` that answers at once [hides the writes](bugs/any-hides-a-write.md) of the tasks to the left. One that waits for them is slower, and cannot get past a cycle.

| Option | Verdict |
|---|---|
| Refuse the job at submission | The analysis cannot tell a write that is undone, or one to another list, so valid searches would fail |
| Order a join if a continuation can read its data | Tried. Siblings and outer tasks read too |
| Order every join whose tasks share a list | Nearly every recursive search would become a `first` |
| Order it if code below it may write to that kind of object, and no pattern shows that it made the object | Tried. A model wrote 20 ways to copy a board, and [10 were taken for shared data](bugs/copies-taken-for-shared-data.md) |
| Give the tasks to the left a fixed amount of work, and then let the true one answer | A later write is hidden again |
| **Order it if an object that its tasks hold can flow to a write** | Chosen (`GivenWrites`) |

No rule both passes every endless task and hides no write: that would decide whether the task ever writes. So doubt costs a wait, as in plain Java, and never a wrong value.

`GivenWrites` is a points-to analysis from each class that a join can hold. It tells calls apart by their last three sites, and reads how the JDK passes objects on from its generic types. It names each target by the field that holds it, so the join asks only whether those objects are shared.

It knows no order, but for a shallow copy whose parts the same method replaces (`ReplacedParts`). These are still ordered:

- a write that is undone, or never reached
- a shallow copy that another method makes deep, or a copy in one list with its original
- a job too large to follow, or a held object of a library's class. There each write counts for all objects of its kind

An ordered join passes over a task that meets the limit on depth, so only a search that is too wide holds it up for good.

With shared tasks, the task to the left may be a cycle that a later one decides. An ordered join that passed over cycles would have no fixed point: one more level of depth can turn true into a failure, so peers that enter a cycle at different places would disagree.

So the join stops at the cycle, as plain Java does, and the whole job is then run again with no order (`SecondPass`). Writes can be hidden in that pass, but such a job has no value in plain Java.
