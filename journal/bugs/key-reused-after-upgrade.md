# After an upgrade, a retry with the same Idempotency-Key got 409 (partly open)

**How it showed.** The same request was said to belong to another job, and the manual's remedy made a second job.

**Found by** an independent tester (a model), on real processes.

**Cause.** The stored submission was compared with a fresh one, which has the new runtime version.

**Fix.** The comparison leaves out what the request does not decide. The root's bytes differ too, if an argument equals one of the job's string literals or is a small `BigInteger`. So between releases the title stands for the root, if it shows every component as a number or a plain word.

**Test.** `ApiTest.aKeyOutlastsTheReleaseThatSignedItsJob`, `alsoIfItsRootIsNowEncodedDifferently` and `aTitleThatOtherArgumentsMayShareIsNotTakenForThem`.

**Cost.** A title shows no types. A key that is wrongly reused across an upgrade, for a root that differs only as `5` and `5L` do in an `Object` component, gets the first job.

**Since 0.5.0** a hash of the request is stored, and the same bytes are the same job under any release: `theSameBytesAreTheSameJobWhateverAnotherReleaseMakesOfThem`.

**Still open** for keys that an earlier release stored. Eighteen kinds of request that a real 0.4.0 had stored, with lists, long texts and sweeps, all got 201 from 0.5.0. But if a root with a list or a longer text does get other bytes, or the code does, as under a new JDK, the reply is 409 with the first job's ID, and says that it may be the same job. The old file has no hash of the request, and only the old runtime can read its root, so ignoring that could give another job's answer. `andAlsoIfThatRootHoldsAList` is expected to fail.
