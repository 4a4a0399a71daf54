# Breaking ties by identity hash code dropped elements

**How it showed.** A `TreeSet` of 20 records kept 4. An `IdentityHashMap` of 200,000 records, or a set of as many lambdas, had no end in a minute.

**Found by** a model testing the Java language in jobs.

**Cause.** All records of a class had their class's code, since a code must survive travel.

**Fix.** Records and lambdas hash by what cannot change in them. An `IdentityHashMap` uses real addresses, which it never shows. Equal records, arrays and objects from different tasks still have one lasting code. `HashUses` follows each code through arithmetic, arguments, results and fields. Where it only tells objects apart, `DistinctCodes` gives each its own for the rest of the task. See [the design](../identity-codes.md).

**Test.** The cases of `language.java.txt` that begin with `Identity`, `ManyLambdasInASet`, and `KnownDifferencesTest`.

**Cost.** A task fails if it hands on such a code, or two objects that tied, even where that would do no harm. Codes that travel within default texts, sums or products can still collide. A task remembers 131,072 objects that have not tied.
