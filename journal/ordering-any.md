# Which `any` keeps an order

An `any` that answers at once [hides the writes](bugs/any-hides-a-write.md) of the tasks to the left. One that waits for them is slower, and cannot get past a cycle.

| Option | Verdict |
|---|---|
| Refuse the job at submission | The analysis cannot tell a write that is undone, or one to another list, so valid searches would fail |
| Order a join if a continuation can read its data | Tried. Siblings and outer tasks read too |
| Order every join whose tasks share a list | Nearly every recursive search would become a `first` |
| **Order it if code below it may write to that kind of object, and did not make the object** | Chosen (`WritesBelow`). A wrong guess costs time, and the job if a task to the left has no end |

A model testing the fix showed that a helper object which works on its own copy was such a wrong guess. A field that only ever gets new objects now counts only if the join holds an object of its class.

That is not enough. A second model wrote 20 ways to copy a board, and 10 were taken for shared data, among them a copy constructor. With an endless search to the left, those fail where 0.4.0 gave true. More patterns will not close this.

With shared tasks, the task to the left may be a cycle that a later one decides. An ordered join that passed over cycles would have no fixed point: one more level of depth can turn true into a failure, so peers that enter a cycle at different places would disagree.

So the join stops at the cycle, as plain Java does, and the whole job is then run again with no order (`SecondPass`). Writes can be hidden in that pass, but such a job has no value in plain Java.
