# An `any` keeps no order

An `any` that answers at once [hides the writes](bugs/any-hides-a-write.md) of the tasks to the left. One that waits for them is slower, and cannot get past a cycle. No rule both passes every endless task and hides no write: that would decide whether the task ever writes.

| Option | Verdict |
|---|---|
| Refuse the job at submission | An analysis cannot tell a write that is undone, or one to another list, so valid searches would fail |
| Order a join if a continuation can read its data | Tried. Siblings and outer tasks read too |
| Order every join whose tasks share a list | Nearly every recursive search would become a `first` |
| Order it if code below it may write to that kind of object, and no pattern shows that it made the object | Tried. A model wrote 20 ways to copy a board, and [10 were taken for shared data](bugs/copies-taken-for-shared-data.md) |
| Give the tasks to the left a fixed amount of work, and then let the true one answer | A later write is hidden again |
| Order it if an object that its tasks hold can flow to a write | Released in 0.5.0 (4aa4c998), and taken out |
| **Keep no order, as the Javadoc always said** | Chosen |

## Why the analysis went

It was a points-to analysis of about 1,500 lines, with 500 more for the ordered join and for a second pass that ran a job with a cycle again in no order. It still hid writes in that pass. A search that changed a shared board and undid the change waited for the tasks to its left, and so hung where 0.4.0 gave true. Its results also [broke the cache of rewritten classes](bugs/cache-refuses-searches.md).

## The rule

If one task is true, the others count as never run. That is a value that plain Java gives if it tries that task first. A write still fails any task whose outcome is used. Whoever needs left to right writes `first`.

This changes a meaning and detects nothing. Of 3,184 runs of the corpus, 4 changed from a failure to a value, and the oracle finds each of those values in another order. A sequential run goes from the left and so meets such a write, and `quarry run` says so on standard error.

## Attempts

`Step.attempt` [used to catch the sandbox's own complaints](bugs/attempt-loses-writes.md). Now one flag on the vertex lets a broken rule pass. A sweep's rows share nothing, so their attempts lack the flag.

The first version had a hole. If no task of an `any` is true then all have run, but the leftmost failure could be an exception that hid a later task's write, and an attempt would catch that. So in an `any`, a broken rule comes before other failures.
