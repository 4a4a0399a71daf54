# A change was lost to a continuation that read only a range or an entry

**How it showed.** A slot's record held a `TreeSet` and its `headSet`. One continuation added to the set, and another read the range without the new element. A map and its entry did the same, and so did a lambda that captured such a record, a task that passed on one of two ranges, and a range of a static set, a memo's set or a search's start. 0.2.0 failed most of them at the line.

**Found by** an independent tester (a model), on real processes.

**Cause.** What only one continuation can reach is that one's to change. The walk that decides this cannot get from an entry or a set's range to the original, so each seemed to have one reader.

**Fix.** `Originals.reachedFrom` follows those too. It also serves the components that a lambda captures and does not read. A run remembers each original on which it has built a view, and looks among its static sets too.

**Test.** `SlotsRecordOfARange` and the four cases after it, `RangeOfAStaticSet` and the two after that in `SharedObjectsTest`.

**Cost.** A change to a slot's part now fails at the line.
