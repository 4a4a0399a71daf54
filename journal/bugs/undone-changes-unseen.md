# A change that was put back went unseen

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** An independent tester (a model) gave each task an entry of a static map, to change, run a model, and put back. The model never saw the change. Ten more programs did so with views, or with a memo's value that had travelled. An earlier case was still open: a miss read a large static list that the task had changed for a while.

**Cause.** Only listed calls on lists and maps counted as writes. A write to a copy was forgiven unless the task's own memo held its like, and a write to the original was not looked at. A large object was compared only now and then.

**Fix.** Every call on a collection, builder or the like counts as a write unless it is known to read (`Overwrites`). In a job with memos, so does a store to a field.

- `Twins` fails a task that writes to such a copy, to a like one, or to a static collection that has all of the copy's elements.
- `LastingWrites` counts the writes to what misses rely on, and the next miss after one compares.

**Test.** The cases named `Static…`, `Lazy…` and `Unseen…` in `memos.java.txt`, and `StaticsTest.aMissNeverSeesALargeListThatIsChangedByAnUnseenWay`.

**Cost.** One more test of a field before each such call, and a lookup while something is watched. In single runs on a busy machine, a loop of nothing but such calls and a memo over a graph of 10,000 nodes were no slower, and a memo of lists took 19.4 s of processor time against 18.4. Twins are told by their contents, so two values that are only equal fail too, and a memo's empty list passes for a view of any static collection.

**What failed.** Comparing at every miss took a memo over a graph of 10,000 nodes from 2 s to over 40. Taking all equal arrays for twins failed the zero rows of one lazy matrix, so the parts of one whole count as apart.
