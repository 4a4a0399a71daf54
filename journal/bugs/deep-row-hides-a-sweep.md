# One deep row made a whole sweep unreadable

**How it showed.** A row of 400 nested lists ended `sweep` with "this is a bug". With 399, the export failed.

**Found by** a model testing the clients' fixes.

**Cause.** A row is proofread alone, but read inside its attempt and the sweep's list.

**Fix.** Readers allow two levels more than proofreading does.

**Test.** `SweepTest.aRowMayBeAsDeepAsAJobsValue`.

**Cost.** None.
