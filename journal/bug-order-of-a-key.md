# A memo's value showed the order of the set that was its key

**How it showed.** `FIRST.computeIfAbsent(set, key -> key.iterator().next())` gave 0 in one task and 16 in the next, for equal sets. Plain Java remembers the first. An independent tester, a model, found it, and it was a known issue.

**Cause.** A job's hash tables iterate in insertion order, which `equals` ignores. Only linked sets were refused as keys, and those always, even where nothing looked at their order.

**Fix.** Java leaves a hash table's order open. So while a miss runs, each call that would go through a table of its key gets a copy in an order that follows from the contents (`KeyOrders`, `FixedOrder`). The value then depends on the key alone. A linked table cannot be reordered, so the task fails if a miss goes through one, or keeps one, that is not in that order already. So it does for elements that the order cannot tell apart.

A hash table that a miss changes and puts back may now end in another order.

**Test.** `memos.java.txt`, from `OrderOfASetKey` to `TextOfALinkedSetAsKey`.

**Cost.** A miss walks its key once more, and sorts a set of its key each time that it goes through it. That was not timed. Where a miss breaks ties by the order of such a set, it may pick another winner than 0.2.0 did.

**What lost.** Refusing such keys would have stopped every travelling salesman that is keyed by the cities left. Reordering the table in place breaks a caller that is iterating over it, and writes to constants that threads share.
