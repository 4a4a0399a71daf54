# `@PerTask` on a class broke `==` with its constants

**How it showed.** A child task counted `this == LEAF` in a tree, and got 0 for 16.

**Found by** a model testing Java values and libraries.

**Cause.** Each task runs a marked initialiser again, so the constant that travelled was another task's. The oracle shares that definition.

**Fix.** `Sentinels` finds the fields and classes that the job compares by identity. A task fails if it hands on such an object that a marked initialiser made. Lookups by a method reference, `distinct`, `groupingBy` and `toSet` count for the unchanging classes that their method names. Other comparisons inside the JDK are not seen.

Keeping the first object for all tasks would give the plain value here, but would part it from what the initialiser also put in a list. Refusing the mark would fail jobs whose constants stay in their task.

**Test.** `sentinels.java.txt`.

**Cost.** Any comparison of its class counts, so a right job may fail too: one of the seven in the corpus that now do. A task that has such constants walks all that it hands on. Only the first 10,000 objects of a field are searched, and a comparison of two plain `Object`s counts only if it reads the field itself. `--per-task` cannot mark a single field, so a library's constant then cannot travel.
