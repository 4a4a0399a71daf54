# Static state that the manual allows was refused

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A static graph of records with a cycle, a hash table whose key was taken out and put back, and an enum's lazy field all failed. It was on the list of 0.2.0's known bugs. Model-written programs added constant singletons, entries, `OptionalInt`s and partitions.

**Cause.** The copier made a record in a cycle twice. The comparison counted a hash table's insertion order. An enum's fields had no version for each task. The survey did not know those immutable classes.

**Fix.** Each object has one copy, and hash tables are filled last. Tables whose order Java leaves open are compared in any order. Each constant of an enum has its own slots.

**Test.** `RecordGraph`, `PutBack` and `LazyEnum` in `StaticsTest`; `PutBack` and `StaticSingletons` in `SharedObjectsTest`.

**Cost.** None was measured.
