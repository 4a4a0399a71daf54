# A memo's value showed the order of the set that was its key

**How it showed.** `FIRST.computeIfAbsent(set, key -> key.iterator().next())` gave 0 in one task and 16 in the next, for equal sets. Plain Java remembers the first. An independent tester, a model, found it, and it was a known issue.

**Cause.** A job's hash tables iterate in insertion order, which `equals` ignores. Only linked sets were refused as keys, and those always, even where nothing looked at their order.

**Fix.** A miss may go through a table of its key only if that is in the one order that all tasks agree on (`FixedOrder`): ascending, or as a static list has the elements. Otherwise the task fails at that line (`KeyOrders`). Asking the table is always allowed, and a copy of it inherits the rule. So is a loop or stream that `Folds` proves to give the same in any order, which keeps most dynamic programs over sets running.

**Test.** `memos.java.txt`, from `OrderOfASetKey` to `TextOfALinkedSetAsKey`.

**Cost.** Right programs that 0.2.0 ran fail if they go through a key that was filled in another order, in a way that is not proved, as in picking a winner or summing doubles. A `TreeSet` mends them. Each miss, and each `computeIfAbsent`, walks its key once more, which was not timed.

**What failed.** The first fix gave the miss a sorted copy, since Java leaves a hash table's order open, and refused next to nothing. But an unchanged set has one order. Another tester's memo gave weights by position, the caller matched them to the same set, and the value was silently wrong. Sorting every table of such a job would have ended the documented insertion order.

A third tester then found loops that `Folds` passed wrongly: a count that is reset, a copy that `removeIf` prunes by itself, and a `throw`. Those now fail (`LoopResetsItsCount` to `LoopThrowsAnElement`).

**Still open.** A loop that passes the proof can show the order by a tie between 0.0 and -0.0, by identity hashes of new objects, or by the message of an exception from a method that it calls.
By reading, it can also by replacing values in a copy of a map. 0.2.0 was as wrong. Refusing these would refuse every such loop that takes a least `double` or calls a method. `KnownDifferencesTest` is expected to fail.
