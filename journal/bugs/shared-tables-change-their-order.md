# A shared task's hash table changed its order

**How it showed.** Two maps were filled alike, and one went to a shared task. Their values no longer lined up: 1230, where plain Java and 0.4.0 give 3210.

**Found by** a model testing [the fix for equal sets](equal-hash-sets-are-not-shared.md).

**Cause.** A table was sorted if nobody had looked at its order so far. Somebody could look later.

**Fix.** A table is sorted only if no code can ever look. Sorting a twin too was rejected, since a later task can make one. Sorting all tables at each look would change 0.4.0's values, and make a work list quadratic.

A model testing this fix found two looks that it missed: a task's text through `String.format`, and the default of `getOrDefault`.

**Test.** `EqualTablesTest.aTableKeepsAnOrderThatCanBeSeen`.

**Cost.** Tasks that look at their table's order are not shared across orders, as in 0.4.0. Making a text of anything that could hold the task, such as any list, counts as a look.
