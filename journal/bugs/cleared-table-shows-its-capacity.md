# A cleared hash table of a library's showed how far it had grown

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** Each task cleared a static fastutil set, filled it, and called `removeAll` with a collection of its own, which noted the first element that it was asked about. The job gave 111 and plain Java 74. An independent tester, a model, found it.

**Cause.** A cleared table may keep its larger arrays if the job only looks keys up (`SpareRoom`). That list had calls which go through the table and run the job's code on the way. A plain lookup runs it too: which keys meet in `equals`, and how often each is hashed, depends on the capacity.

**Fix.** `removeAll`, `containsValue`, `equals` and `hashCode` count as going through the table. A hash table, linked or not, may keep its capacity only if its keys run no `equals` or `hashCode` of the author's, and the job has no hashing strategy.

**Test.** `libraries.java.txt`, from `OrderThroughRemoveAll` to `GrownTableOfRecords`.

**Cost.** Those programs fail at the line if the table grows, even where the code does no harm, or the keys are lists that never hold such an object (`KnownRefusalsTest`). A new table in each task mends them.
