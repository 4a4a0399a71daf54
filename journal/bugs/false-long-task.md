# `status` said "a long task is running" when none was

**How it showed.** For a task that fitted nowhere, and for one that was paused for another job, by the list of 0.2.0's known bugs. A rerun of the deep recursion also showed it while tiny tasks were being done again.

**Cause.** It was said whenever a step had begun and the totals stood still. Each new holder of a task knew nothing of its earlier trouble.

**Fix.** A keeper repeats the last trouble until something has finished. A paused step says so. A job that is busy regaining work says only that.

**Test.** `TasksThatFitNowhereTest.onceStatusHasNamedTheTaskItAlwaysDoes`, `WaitReasonsTest.aTaskThatIsPausedForAnotherJobIsNotSaidToRun`, `RootStatusTest`.

**Cost.** None known.
