# A constant that the root's constructor passed on arrived as a copy

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** With `Job() { this(AUTO); }`, `options == AUTO` in `run` was false, and a wrong value was certified. A write through the component did not show in the static array. 0.2.0 did the same.

**Found by** an independent tester (a model), against plain Java.

**Cause.** A static field that only the root's constructor and `run` use counted as a local, so its objects travelled by content. But the root is encoded between the two.

**Fix.** If the root has a component that can hold an object, and its constructor reads such a field, the fields that `run` reads are ordinary static fields. That covers two fields that lead to one object.

**Test.** `RootsConstantsTest`.

**Cost.** Such a root fails at a line if it or its tasks change what those fields hold, even where the constructor read another field. Pass on a copy.
