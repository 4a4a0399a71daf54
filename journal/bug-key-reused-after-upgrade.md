# After an upgrade, a retry with the same Idempotency-Key got 409

**How it showed.** The same request was said to belong to another job, and the manual's remedy made a second job.

**Found by** an independent tester (a model), on real processes.

**Cause.** The stored submission was compared with a fresh one, which has the new runtime version.

**Fix.** The comparison leaves out what the request does not decide.

**Test.** `ApiTest.aKeyOutlastsTheReleaseThatSignedItsJob`.

**Cost.** None. If the new release encodes the root differently, or a new JDK compiles other bytes, the reply is still 409, with the first job's ID. The old file has no hash of the request, and a title does not show a list's items, so ignoring the root could give another job's answer.
