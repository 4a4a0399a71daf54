# An `==` in `compareTo` was taken for a short cut, though it decided

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A `compareTo` gave 0 only for `this == other`, to keep ties in a `TreeSet`. Six tasks returned two objects from a memo, and the set had six elements where plain Java has two. An `equals` with a tolerance did the same for a checked task's infinite value. An independent tester, a model, found both.

**Cause.** Any `==` in a method of those names counted as harmless, if the method also read a field of both sides.

**Fix.** `Reflexive` follows the method as it would run on an object and its copy. Only if every way then says "alike" is the `==` a short cut. Otherwise it counts as any other `==`, and a task that passes on such a copy fails. A library's comparisons are still taken at their word, as are those of an object's parts.

**Test.** `keys.java.txt`, from `ShortCutKeepsTies` on.

**Cost.** A right program fails if it has such objects from a memo or a checked task, and `this == other` stands before a test that is not proved, such as a tolerance, a comparator, or `==` on doubles, which a NaN fails. `Double.compare`, or dropping the short cut, mends it.

**What failed.** The first proof knew no class literal, record pattern or `switch` on a type, and so refused ordinary forms of `equals`. A tester found that, and they run now.
