# A checked task that gave back a static array lost writes to it

**How it showed.** `solve` gave a row of a static table, the continuation wrote to the value and read the table, and the write was missing. A memo's array got a wrong `indexOf`. An independent tester, a model, found these. It also found that a `check` with `Arrays.deepEquals` failed whenever a row of the value was like a row of the input.

**Cause.** A checked value is only contents, and was tied only to the objects that the task was given. `deepEquals` counted as a comparison of arrays by identity, though it looks into them.

**Fix.** The task fails if `solve` gave a static array or collection, or a memo's array, that the job may change, or a memo's array that it may give to `equals`. `deepEquals` of a table of numbers or strings no longer counts as a comparison.

**Test.** The cases from `CheckedStaticRowIsChanged` to `CheckWithDeepEquals` in `lending.java.txt`.

**Cost.** Any static collection that can change counts as one that the job may change, and so does an array of a type that any task writes to. Such a task must give back a copy.

**Still open.** A write to a memo's collection that a checked task gave back changes a copy (`aWriteToAMemosListThatACheckedTaskGaveIsNotLost`, expected to fail). Its mark is the one that a reversed set or a collection of the job's own has too, so the same rule would refuse those.
