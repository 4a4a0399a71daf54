# A lone root read a stale view of a static list

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** The constructor gave the root a `subList` of a static list, and `run` updated the list. The view kept the old elements, and a wrong value was certified. 0.2.0 did the same.

**Found by** an independent tester (a model), against plain Java.

**Cause.** A view's original is found by its contents as the task ends, which works because tasks put static fields back. A root that spawns nothing did not have to.

**Fix.** A root that was given such a copy, or a memo's value, must put static fields back like any task.

**Test.** `RootsConstantsTest.orElseFailsAtALine`.

**Cost.** Such a root fails at a line if it leaves any static field changed. Give it a copy of the view.
