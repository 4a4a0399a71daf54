# A checked task that gave back a static array lost writes to it

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** `solve` gave a row of a static table, the continuation wrote to the value and read the table, and the write was missing. A memo's array got a wrong `indexOf`. An independent tester, a model, found these. It also found that a `check` with `Arrays.deepEquals` failed whenever a row of the value was like a row of the input.

**Cause.** A checked value is only contents, and was tied only to the objects that the task was given. `deepEquals` counted as a comparison of arrays by identity, though it looks into them.

**Fix.** The task fails if `solve` gave a static array or collection, or a memo's array, that the job may change, or a memo's array that it may give to `equals`. `deepEquals` of a table of numbers or strings no longer counts as a comparison.

**Test.** The cases from `CheckedStaticRowIsChanged` to `CheckWithDeepEquals` in `lending.java.txt`.

**Cost.** Any static collection that can change counts as one that the job may change, and so does an array of a type that any task writes to. Such a task must give back a copy.

**Later.** A write to a memo's collection, or to a view of a static one, was still lost. Such a value now fails the task too, if the job may write to any collection that it has not just made (`ForeignWrites`). A reversed set or a flattened collection had the same mark, and now has its own (`Tag.REBUILT`), so that it still runs (`CheckedOwnListBesideAMemo`). The cases are `CheckedMemoListIsChanged` and the two after it. The mark cannot go on with the value, since a liar could leave it out.
