# `replay --with` cannot run a failure inside a search (open)

**How it showed.** It was refused with "bytes follow a value", as in 0.2.0.

**Found by** an independent tester (a model), on real processes.

**Cause.** A search's task holds its nodes as bytes that number the problem's objects, and only plain tasks are translated.

**Fix.** None. The refusal now names the cause. Such a task's value is one part of a search, and not the job's answer.

**Test.** `MendedRunTest.aSearchIsMended` is expected to fail.

**Cost.** None.
