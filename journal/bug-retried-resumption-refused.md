# A keyed retry of a resumption was refused though its job was saved

**How it showed.** By reading, and then in a test. A stranded job is resumed over HTTP with an `Idempotency-Key`, and its keepers come back. The retry got 422, which means that nothing was saved.

**Found by** an independent tester (a model), by reading.

**Cause.** Each try drafted the job anew from its ancestor, which must be stranded, cancelled or failed. Only then was the key's job looked at.

**Fix.** A retry starts from the job that the key holds. If the ancestor's files are gone too, it confirms that job from what the grid has.

**Test.** `ApiTest.aKeyedResumptionStaysOneJobWhenItsAncestorIsRunningOrDone`.

**Cost.** A retry that leaves out an option of the first try gets the first job, and no longer 409.

**What failed.** An independent tester (a model) reused a key to resume another job by its name, and got the first job. A name or short ID must now be the ancestor's, or the signed job's (`ApiTest.aKeyThatResumedOneJobResumesNoOtherByItsName`).
