# A comparator with fields changed a search's problem

**How it showed.** A problem that held a comparator class with a counter was shared by all visits of a step, so the answer depended on where steps were cut. Between tasks, such a comparator's count came back as 0. It was on the list of 0.2.0's known bugs.

**Cause.** The codec took every comparator for unchangeable.

**Fix.** A comparator of the job's own class is watched like a collection. A search refuses one whose fields the job writes after construction.

**Test.** `ChangingProblemTest`, and `CountingOrder`, `CountingTree` and `CountingRange` in `SharedObjectsTest`.

**Cost.** A job that shares a counting comparator between tasks fails, even if it never reads the count.
