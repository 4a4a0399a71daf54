# `@PerTask` on a class broke `==` with its constants

**How it showed.** A child task counted `this == LEAF` in a tree, and got 0 for 16.

**Found by** a model testing Java values and libraries.

**Cause.** Each task runs a marked initialiser again, so the constant that travelled was another task's. The oracle shares that definition.

**Fix.** An object of a plain class that a marked initialiser makes has the same hash code in each task. A task fails when it compares two such twins, by `==` or in any call of the JDK's. Records and arrays have no room for that. For them `Sentinels` finds the fields and classes that the job compares by identity, and a task fails if it hands one on.

At first that rule held for all classes. It failed a job that returned a marked tally whose class had `other == this`, and it missed `new HashSet<>(list)`.

Keeping the first object for all tasks would give the plain value here, but would part it from what the initialiser also put in a list. Refusing the mark would fail jobs whose constants stay in their task.

**Test.** `sentinels.java.txt`, and `KnownDifferencesTest`.

**Cost.** A task walks the first 10,000 objects of each marked field. Any comparison of a record's class counts, so a right job may still fail. Marked arrays that meet only inside the JDK, or in a record's `equals`, are not noticed. `--per-task` cannot mark a single field, so a library's constant then cannot travel.
