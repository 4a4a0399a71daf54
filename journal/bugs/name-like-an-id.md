# A name of 64 hex digits found no job

**How it showed.** A job named by a SHA-256 was saved, and `result NAME` said that no job can have that ID.

**Found by** an independent tester (a model), on real processes.

**Cause.** Any 64 hex digits were taken for an ID.

**Fix.** Digits that fail an ID's check are looked up as a name.

**Test.** `ApiTest.aNameMayLookLikeAnId`.

**Cost.** A mistyped ID is refused only after that lookup. One such name in 65,536 passes the check, and is still taken for an ID.
