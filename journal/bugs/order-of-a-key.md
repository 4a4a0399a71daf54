# A memo's value showed the order of the set that was its key

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** `FIRST.computeIfAbsent(set, key -> key.iterator().next())` gave 0 in one task and 16 in the next, for equal sets. Plain Java remembers the first. An independent tester, a model, found it, and it was a known issue.

**Cause.** A job's hash tables iterate in insertion order, which `equals` ignores. Only linked sets were refused as keys, and those always, even where nothing looked at their order.

**Fix.** A miss may go through a table of its key only if that is in the one order that all tasks agree on (`FixedOrder`): ascending, or as a static list has the elements. Otherwise the task fails at that line (`KeyOrders`). Asking the table is always allowed, and a copy of it inherits the rule. So is a loop or stream whose turns `Turns` sees to be independent, which keeps most dynamic programs over sets running.

That check is made as the job runs. All that the loop's body can reach is noted before the first turn and compared after each, no identity hash may be made if the task asks for hash codes, and no turn may throw. Each element then does the same in any order. A loop may stop early if every stop gives one constant (`Stops`). It is then watched in the fixed order too, since a turn that one task skips may throw in another, which must fail. Only the local variables are judged by reading the code (`Accumulator`): each is updated by one operation that is associative and commutative, and is not read otherwise. A least `double` and a sum with a remainder are so for most numbers only, so their operands are checked too.

**Test.** `turns.java.txt`, `memos.java.txt` from `OrderOfASetKey` to `TextOfALinkedSetAsKey`, and the libraries' keys in `libraries.java.txt`.

**Cost.** Right programs that 0.2.0 ran fail if their key was filled in another order and they pick a winner from it, take its first, sum doubles over it, fill another collection from it, or keep it in the value. A `TreeSet` mends them, and `KnownRefusalsTest` has two. Each turn of a watched loop compares its table and all that its variables reach, so the time grows with the square of the table's size. Each miss, and each `computeIfAbsent`, walks its key once more. Neither was timed.

**What failed.** The first fix gave the miss a sorted copy, since Java leaves a hash table's order open, and refused next to nothing. But an unchanged set has one order. Another tester's memo gave weights by position, the caller matched them to the same set, and the value was silently wrong. Sorting every table of such a job would have ended the documented insertion order.

The second fix proved by the shape of a loop's code that its turns share nothing. Testers broke that with a count that is reset, a copy that `removeIf` prunes by itself, a tie between 0.0 and -0.0, identity hashes and an exception's message. `Turns` replaced the proof.

Two other checks were thought through and not built. Comparing a hit with its miss sees nothing, since each task starts with an empty table. Running the miss again in the fixed order leaves entries that plain Java never makes, and a later hit on one goes unchecked. `Turns` at first let no loop stop early, which refused ordinary games over subsets. Watching every such loop in the fixed order would have refused those that note a witness, so `TidyTurns` keeps the old proof as a guess at which to watch.

A tester then found plain sums that took over 25 s in place of 0.8 s, beside a large table that is set on first use. What memos hold is now left to their own watch on writes, and turns that plainly write nothing (`WriteFree`) are not compared. `TurnsTest` bounds their fuel. The same tester found three right programs refused, which run again: a wrapped `TreeSet` of records, a library's copy of a key, and turns that put new objects into sets of their own.

**Found by reading, with that change.** The order also showed in these ways, which now fail at the line:

- a sorted copy whose comparator has ties, `values().remove`, and a collection of the job's own that the JDK asks or fills;
- a value that holds the hashed key or a copy of it, which has one order in plain Java and had one for each task;
- a copy that was made before the lookup, or between two inner misses, and lost its mark;
- a `TreeSet` in one task and a set in a static list's order in another, a descending view, and a library's linked set, which claims to be sorted;
- a library's views and copies of its own table, and its helpers;
- a table that is cleared when full, or a miss that an earlier task's loop stopped short of, where a task had a hit and plain Java a miss.

A loop that may stop early is watched in any order, which took a tester's search for a pair among 30,000 numbers from 1.2 s to 74 s. Asking a plain table for a number now counts as writing nothing, if the job has no collection or order of its own (`LookupRunsACompareTo`).
Other calls in such a loop still cost the square of its size.

**Later, found by reading and then shown.** A task or a turn that took an element out of a static or remembered `HashSet` and put it back, through a record that hid the write, changed the order that a miss then saw and kept. A new order now counts as a change while a miss runs (`TurnsReorderARememberedSet`, `MissSees*InANewOrder`). A tester also found that a key which was a `TreeSet` was told to become one (`SortedKeyIsNotToldToBeSorted`).
