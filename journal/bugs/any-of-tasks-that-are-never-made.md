# `any` said true for a task that plain Java never makes

**How it showed.** The function of `Step.any(n, f)` moved a captured cursor at every hundredth call. The job gave true, and plain Java false.

**Found by** an independent tester (a model), on real processes.

**Cause.** The first batch changed nothing, so every batch started from the function's first state. The batch with the change failed, but a false task of a later batch was true, which outweighs a failure.

**Fix.** Under `any`, a function that may write to what it captures is rehearsed from left to right. Only the part that leaves it unchanged is handed out. The parts double, so an early true task ends a huge join as before.

**Test.** `MakerChangesLateUnderAny`, `MakerChangesAfterATrueTask` and `MakerThatMightChangeUnderAny` in `SharedObjectsTest`.

**Cost.** Such a function is called twice for each task, the first time on one core. A range's batch size of 0 now means "not rehearsed".

**Rejected.** Making all such tasks at once, which a join of a billion cannot afford.

**What failed.** A second tester found that the first rehearsal ran 32 batches with no bound on their fuel, so a function that gets dearer hid an early true task. It also missed a cursor in a static field.
The first part is now one batch, and a job whose tasks change statics rehearses too (`MakerThatGetsDearerUnderAny`, `MakerChangesAStaticUnderAny`). A call may still reach a limit at up to twice the true task's index.
