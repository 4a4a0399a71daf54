# Breaking ties by identity hash code dropped elements

**How it showed.** A `TreeSet` of 20 records kept 4. An `IdentityHashMap` of 200,000 records, or a set of as many lambdas, had no end in a minute.

**Found by** a model testing the Java language in jobs.

**Cause.** All records of a class had their class's code, since a code must survive travel.

**Fix.** Records and lambdas hash by what cannot change in them. An `IdentityHashMap` uses real addresses, which it never shows. Equal records, arrays and objects from different tasks still have one lasting code. So the author may read such a code only to make a `hashCode`, and a tie-break fails at the line. See [the design](../identity-codes.md).

**Test.** The cases of `language.java.txt` that begin with `Identity`, `ManyLambdasInASet`, and `KnownDifferencesTest`.

**Cost.** Harmless tie-breaks fail too, as do hand-written tables of such keys. Codes within default texts or `Objects.hash` can still collide, as Java allows.
