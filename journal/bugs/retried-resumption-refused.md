# A keyed retry of a resumption was refused though its job was saved

**How it showed.** By reading, and then in a test. A stranded job is resumed over HTTP with an `Idempotency-Key`, and its keepers come back. The retry got 422, which means that nothing was saved.

**Found by** an independent tester (a model), by reading.

**Cause.** Each try drafted the job anew from its ancestor, which must be stranded, cancelled or failed. Only then was the key's job looked at.

**Fix.** A retry starts from the job that the key holds. If the ancestor's files are gone too, it confirms that job from what the grid has.

**Test.** `ApiTest.aKeyedResumptionStaysOneJobWhenItsAncestorIsRunningOrDone`.

**Cost.** A second small file for each keyed resumption. One that an earlier release signed has none, so its ancestor is looked up again.

**What failed.** The first fix guessed whether a retry named the same ancestor. Independent testers (models) got the first job for another's name, for a name
that starts the ancestor's ID, and with options left out. They also got 504 for a job that was done, once its ancestor was out of reach. Now a hash of the
first try's options is kept with the key, and a silent ancestor is done without (`ApiTest.aKeyThatResumedOneJobResumesNoOtherByItsName`,
`norOneWhoseNameStartsItsAncestorsId` and `aKeyedResumptionIsConfirmedThoughNoPeerHoldsItsAncestor`).
