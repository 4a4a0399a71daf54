# A search gave a wrong optimum when its data was set on first use

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A travelling salesman whose cities hold arrays and are made by `if (all == null) all = ...` gave the tour A, A, A. A problem, a node or an answer that held a memo's array got a wrong `indexOf`. An independent tester, a model, found these.

**Cause.** Each visit fills a memo anew, so the array in a node is not the one that the next visit finds. Tasks watch their comparisons for this as they run (`Twins`), and nothing did so for a search.

**Fix.** A search fails at the line if its problem, its start or a node holds a memo's array, deque or builder, and the job has code that may give such an object to `equals`.

**Test.** `CitiesSetOnFirstUse` and the three cases after it in `lending.java.txt`.

**Cost.** The rule reads the code, so a comparison that does not show its types, such as `distinct()`, counts even if it never meets the array. In a job that has a memo and compares objects, each node that is not flat is walked once more.

**What failed.** Nothing else was tried. Watching each visit's comparisons would refuse less, but a held node has no mark that says which of its arrays were a memo's.

The same tester found that a set's `addFirst` and `addLast` passed for calls that compare nothing, so a set of a memo's arrays had four elements for two. Now only those of lists and queues do (`MemosArraysAtTheEndOfASet`).

**Later.** Another tester found that writes were lost too: to a memo's array in a node, or in the answer. A node may no longer hold a memo's array or collection that the job may write to (`NodeChangesAMemosArrayForAWhile`, `AnswerHoldsAMemosArray`). Nor may the start node (`StartNodeChangesAMemosArrayForAWhile`), as reading the fix suggested. Each node of a search that has filled a memo is now walked once.
