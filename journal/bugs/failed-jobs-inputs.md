# A failed job's inputs were fetched only once

**How it showed.** Holders that restarted in mid-copy counted as copies without the inputs, until nobody could replay or resume the job. It was on the list of 0.2.0's known bugs.

**Cause.** The fetch began once, when the record was written, and nothing looked at how it ended.

**Fix.** A copy is whole only with its code and inputs. Repair tries again until it is, and the others do not count it meanwhile.

**Test.** `ResultCopiesTest.aFailedJobsInputsAreFetchedAgainAfterARestartInMidCopy`.
