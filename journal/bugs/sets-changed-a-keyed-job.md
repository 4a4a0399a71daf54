# A program that started again with the same key was refused

**How it showed.** `map(function, rows, key=...)` raised "this Idempotency-Key belongs to another job" if the function read a set of strings.

**Found by** a model tester, on real processes.

**Cause.** A set was pickled in its order of iteration, which follows the process's hash seed.

**Fix.** Sets are written sorted by their items' values. The refusal now gives the other job's ID.

**Test.** `python/tests/test_same_bytes.py`.

**Left.** A set of objects that equal only themselves, a set's subclass, and a list that was made from a set still differ from run to run.
