# A restored folder that was then rotated cannot renew later members

**How it showed.** The operator restored the folder from a copy and ran `quarry rotate`. A member invited since the copy got a new key at renewal, and `join` refused it as another membership.

**Found by** an independent tester (a model), on real processes.

**Cause.** A rotation keeps the keys of the members on record. Any other name gets a key from the new root.

**Fix.** In part. `rotate` first learns the members in the grid's renewals, and refuses while a member whom it does not know has a peer online. That leaves those with neither. A key from the old root is known to whoever stole that root, and the copy cannot tell a forgotten member from a new one. Inviting such members again before the rotation records them. Afterwards they must leave and join again.

**Test.** `CommandOrdersTest.anOldCopyRotatesOnlyOnceItKnowsTheMembersWhoAreOnline`. `RotationTest.aCopyThatHasRotatedRenewsAMemberWhomTheOriginalInvited` is expected to fail.

**Cost.** Such a researcher no longer lists or cancels the jobs of the old key. Their IDs still give their results.
