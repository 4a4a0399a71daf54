# `@PerTask` on a class broke `==` with its constants

**How it showed.** A child task counted `this == LEAF` in a tree, and got 0 for 16.

**Found by** a model testing Java values and libraries.

**Cause.** Each task runs a marked initialiser again, so the constant that travelled was another task's. The oracle shares that definition.

**Fix.** No object that a marked initialiser has made may leave its task (`PerTaskObjects`).

Release 0.5.0 (4aa4c998) tried to let harmless ones pass. Twins of plain classes were caught as they were compared, and an analysis of 270 lines found the records and arrays that a job compared by identity. It missed an array that met its twin inside the JDK, as in `distinct`, which gave 2 for 1, and it walked only 10,000 objects of a field.

Keeping the first object for all tasks would give the plain value here, but would part it from what the initialiser also put in a list. Refusing the mark would fail jobs whose constants stay in their task. Letting immutable records pass in jobs that compare no objects would make a result depend on an analysis that can be switched off.

**Test.** `sentinels.java.txt`, and `KnownDifferencesTest`.

**Cost.** `return Step.done(TALLY)` fails, and needs a copy. Of the corpus, 29 programs lose their value once all their static fields are marked, and none gets a wrong one. A task walks all that its marked initialisers made, for 100 fuel an object, and then all that it hands on. `--per-task` cannot mark a single field, so a library's constant then cannot travel.
