# Two jobs with one nonce shared a table, and steps raced for a number's text

**How it showed.** A job got the values of another job's shared tasks. Steps that shared a `BigDecimal` gave different bytes.

**Found by** a review of release 0.2.0.

**Cause.** A worker knew a job by the first word of its ID, which follows from the owner and the nonce alone. `BigDecimal` stores its text on first use, and an encoding shows which strings are one object.

**Fix.** A worker knows a job by its whole ID. A job gets a new copy of a number's text each time, and of a class's simple name, which the JDK also keeps.

**Test.** `SpoiltWorkerTest.jobsWithOneNonceShareNoTable`, `LazyTextTest`.

**Cost.** `x.toString() == x.toString()` is false for a `BigDecimal`, which Java allows.
