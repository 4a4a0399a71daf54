# A wrong date made one Idempotency-Key two jobs

**How it showed.** A peer restarted with its date 40 days ahead, and then got the right one again. A retry 85 s after the first submission made a second job.

**Found by** the promise check, on real processes.

**Cause.** Keys were deleted when they were a day old by the machine's date.

**Fix.** A key is deleted only if it is also beyond the newest 10,000.

**Test.** `ApiTest.aKeyOutlastsADateThatLeapsAhead`.

**Cost.** A key stays taken for longer, and a peer keeps a file for each keyed job of the last day, however many. Once a peer has 10,000, those written under a date that is behind go first.
