# A result's strings and lambdas became those of the job that read it

**How it showed.** Two labels "malignant" counted as four in a job that read them with `--input-result`. A set's comparator became another lambda of the reader's.

**Found by** a model testing Java values.

**Cause.** A value names each literal and static object by its number in its own job, and a lambda by its place. The reader looked both up in its own code.

**Fix.** `ResultDecoder` builds each constant from the contents that follow its number, which results of 0.4.0 have too. It refuses lambdas, anonymous classes, static objects with no contents, and trees that the reader orders otherwise.

Plain copies would have silently broken `node == LEAF` in a job that reads its own earlier result. So `Namesakes` gives the reader's constant if it has that field, class and contents. A value now names a constant by a hash of its field. Matching by contents alone came first, and a model testing the fix showed that it took `UNSAT` for `SAT`. A result of 0.4.0 has no such names, and is refused if its identity could matter.

A static view, such as a static map's `keySet()`, is written as a plain list or map, and must be refused. The first fix marked views, and a model testing upgrades showed that those of 0.4.0 then still passed as lists. Now a true static `ArrayList` or `LinkedHashMap` has a name and a view only a number, so in a result of 0.4.0 both are refused.

**Test.** `EarlierResultTest`.

**Cost.** A result with a lambda is refused even by the same source. One with such constants is decoded twice.
