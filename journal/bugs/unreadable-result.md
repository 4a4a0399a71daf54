# A job ended as done with a value that nothing could read

**How it showed.** `status` and `result` said "this is a bug in Quarry" for a list of records that each pointed to the one before, for a row repeated 6,000 times, and for 401 nested joins. It was on the list of 0.2.0's known bugs.

**Cause.** The reader writes a shared part out each time, and limits depth and repeats. The encoder refers back to such a part, and joins nest lists unread, so neither met those limits.

**Fix.** The task that gives the job's value proofreads it with the reader's own code, and fails with the limit and what to return. Where a join gives the value, a continuation of the runtime's does that. Values between tasks keep the encoder's wider limits. The emptied file has [its own entry](spoilt-files.md).

**Test.** `ReadableResultTest` tries each limit on both sides, by each route that a value can take.

**Cost.** The value is read once more, and a job that ends in a join has one more task.

**Left.** A result that an earlier release certified past these limits still cannot be printed.
