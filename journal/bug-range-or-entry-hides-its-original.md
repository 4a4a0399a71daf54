# A change was lost to a continuation that read only a range or an entry

**How it showed.** A slot's record held a `TreeSet` and its `headSet`. One continuation added to the set, and another read the range without the new element. A map and its entry did the same. 0.2.0 failed the first at the line.

**Found by** an independent tester (a model), on real processes.

**Cause.** What only one continuation can reach is that one's to change. The walk that decides this cannot get from an entry or a set's range to the original, so each seemed to have one reader.

**Fix.** `Originals.reachedFrom` follows those too. It also serves the components that a lambda captures and does not read.

**Test.** `SlotsRecordOfARange` and `SlotsRecordOfAnEntry` in `SharedObjectsTest`.

**Cost.** Such a change now fails at the line.
