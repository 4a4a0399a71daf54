# A job caught an exception that only its empty memo threw

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** `MEMO.computeIfAbsent(n, k -> fib(k - 1) + fib(k - 2))` works in plain Java if the tasks come in rising order. In a job it throws `ConcurrentModificationException`, and a `catch` turned that into another value.

**Found by** an independent tester (a model).

**Cause.** Each task starts with an empty table, so the inner calls insert.

**Fix.** A task that catches this exception from a miss fails at the line, with advice. Not to throw would be wrong for tasks in falling order, where plain Java throws too.

**Test.** `CiaCaught` in `hits.java.txt`.

**Cost.** None that was seen. Uncaught, the exception still ends the job with no advice; the manual names it.
