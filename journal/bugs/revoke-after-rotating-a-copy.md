# After a restored folder had rotated its key, revoke revoked nobody

**How it showed.** Members who were invited after the backup went on submitting jobs, though `revoke` said "Revoked".

**Found by** an independent tester (a model), on real processes.

**Cause.** Members' keys derive from the root key. `rotate` kept only those on record and forgot the old root, so `revoke` named a key that nobody held.

**Fix.** The folder keeps its earlier root keys, and `revoke` revokes the member's key under each.

**Test.** `RotationTest.aCopyThatHasRotatedRevokesTheKeysThatTheOriginalGaveOut`.

**Cost.** One more key in the charter for each rotation and revoked member. A stolen folder holds the earlier keys too, which can do nothing that the present one cannot. A key that 0.2.0 rotated away is gone, so such a member is revoked by their own key.
