# Breaking ties by identity hash code dropped elements

**How it showed.** A `TreeSet` of 20 records kept 4. An `IdentityHashMap` of 200,000 records, or a set of as many lambdas, had no end in a minute.

**Found by** a model testing the Java language in jobs.

**Cause.** All records of a class had their class's code, since a code must survive travel.

**Fix.** Records and lambdas hash by what cannot change in them. An `IdentityHashMap` uses real addresses, which it never shows. Equal records, arrays and objects from different tasks still collide, so a task that orders, boxes or keeps such codes fails when two meet.

**Test.** The cases of `language.java.txt` that begin with `Identity`, and `ManyLambdasInASet`. `KnownDifferencesTest.tasksReturnIdentityHashCodes` is expected to fail.

**Cost.** `HashUses` judges a use by its own method, and by names. So a hand-written table that keeps the codes of arrays in a field without "hash" in its name now fails, and a code that passes through a text or other arithmetic is not checked. Nor is one passed to a constructor: checking those failed right hand-written tables. A task remembers at most 131,072 objects.
