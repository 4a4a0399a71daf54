# A cancel did not stop an audit

**How it showed.** A volunteer's core ran an audit to its end after the job was cancelled.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** Checks end when their host withdraws them, and a host must not be able to withdraw an audit.

**Fix.** An auditor asks the job's keepers now and then whether it has ended. It drops the audit unless the job has a result, which the audit may yet show to be false.

**Test.** `CancelledAuditTest`.

**Cost.** A question to the keepers for each 10 s of a long audit.
