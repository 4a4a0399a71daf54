# After an upgrade, a retry with the same Idempotency-Key got 409

**How it showed.** The same request was said to belong to another job, and the manual's remedy made a second job.

**Found by** an independent tester (a model), on real processes.

**Cause.** The stored submission was compared with a fresh one, which has the new runtime version.

**Fix.** The comparison leaves out what the request does not decide.

**Test.** `ApiTest.aKeyOutlastsTheReleaseThatSignedItsJob`.

**Cost.** None. If a new JDK compiles the sources to other bytes, the reply is still 409, with the first job's ID.
