# A peer with one core ran two long tasks, while others idled

**Who found it.** The audit's `needle`, as a wait of 4.5 s with no known cause. A model tester traced it on real processes.

**How it showed.** Twelve idle peers got a join of ten tasks of 25 s. The root's holder ran two by turns, and three peers had nothing for as long as those lasted. It took a `SharedTask` class anywhere in the job's code.

**Cause.** Two faults met.

1. A peer orders a range to be only split, by a cut that counts one call, and runs that step beside its slots. In a job with shared tasks the worker read a cut only as a path, ignored the order, and began the range's first task.
2. `Scheduler.carryOn` started a begun task without asking for a slot, since the step before it usually had one. A task that has started is not on offer.

The first also let the [last try](../../docs/protocol/loans.md#the-run-queue) of a task in such a job run its whole subtree.

**Fix.** `Cuts.SPLIT_ONLY` means the same in every job: with shared tasks it is the path that ends before the second call, so a check gives the same graph whatever its table holds. Every start passes `Scheduler.hasCore`.
A begun task that gets no core is stopped and offered like any other, which costs at most the 0.8 s that it had run.

**Tests.** `SplitOnlyTest`, and `SchedulerTest.aTaskThatAnExpressStepHasBegunStillNeedsASlot`.
