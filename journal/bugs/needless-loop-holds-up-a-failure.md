# A needless loop or tree held up the failure to its left

**How it showed.** After one crash at f = 1, an `all` whose left task fails had no end in 170 s and 240 s. With no crash it ends within a minute. 0.4.0 did not end either, in one run.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** A peer runs a job's loops first, and then its deepest tasks. While the left task was lent, its lender began one to the right. The left task came back from the crashed peer, and was never the deepest again. Only an overlong step had to take turns with it, and these steps were short.

**Fix.** Once the task that a sequential run would be at has been passed over for 10 s, it and its successors go first for 30 s. They take ordinary turns, so [other jobs keep their shares](loops-starve-other-jobs.md).
The lead ends since, in an `any`, it may be the left task that has no end. Putting only the leftmost loop first would not do: a loop gets deeper with each step, and a tree did the same harm.

**Test.** `NeedlessLoopsTest`. Its eight cases with a crash failed before.

**Cost.** Each such wait still takes 10 s. A peer may open one more subtree of a sound job before it has finished the last.
