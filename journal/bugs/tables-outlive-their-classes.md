# A shared task's kept value was of a class that had been unloaded

**Seen.** It was found by reading, and then shown on a real worker. A job's second run of a shared task got a record for which `instanceof` was false, and so gave another value with no error.
A merged recursion's step threw instead. It takes a program that is unloaded while its job goes on. That happens when another job with the same code and over 16 MiB of inputs is forgotten, or when a worker has too many programs.

**Cause.** A worker kept tables by job and classes by program, and dropped each by itself. The tables hold small records as objects.

**Fix.** A job's tables go with its program. At first the worker saw to that, which left the bug in the kept worker of 0.5.0. Now the peer tells a worker to forget each job of a program before it drops that program, which both workers understand. Today's worker has 0.5.0's lines again.

**Test.** `ProcessWorkersTest.aJobWhoseCodeIsLoadedAgainGetsNoObjectOfTheOldClasses` fails without the peer's rule. It does not run 0.5.0's own worker.
