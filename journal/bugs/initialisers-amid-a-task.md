# Initialisers that plain Java runs amid a task gave other values

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A holder class reseeded the generator that tasks use, or sorted a lazy list, a memo's row, or an array that a third class handed it. Others formed a cycle through an interface, a stored lambda or a `toString`, or were first used inside a `try`. In 12 programs the job silently differed from plain Java. An independent tester, a model, found them.

**Cause.** A job runs its initialisers first. Setting scratch space made an initialiser's own value safe, but not that of the task around it. Memos were not watched. The order of first use was read from the code, which left out interfaces, throws and what the JDK calls back.

**Fix.**

- A task's first use of such a class unsets the scratch variable or array, or fails if the task has the scratch object in hand (`InitialiserSites`).
- A late initialiser must leave memos' values, and a collection that is filled on first use, as they were (`InitialisersMemos`), and the arrays that the initialisers which it sets off can reach.
- A read of a class whose initialiser is still running is noted as it happens, and held to the rule for cycles.
- An interface with a default method is initialised with its classes. No use inside a `try` with a `catch` is certain.

**Test.** `SharedObjectsTest.withLateInitialisers`.

**Cost.** A task that has finished with a scratch object, and only then comes to such a class, fails although it is right. So does a job whose initialisers share a generator and are first used in a `try` that never throws. Reads of a class that may be in an unseen cycle have one more test.
