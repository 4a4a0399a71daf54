# A restored folder that was then rotated could not renew later members

**How it showed.** The operator restored the folder from a copy and ran `quarry rotate`. A member invited since the copy got a new key at renewal, and `join` refused it as another membership.

**Found by** an independent tester (a model), on real processes.

**Cause.** A rotation keeps the keys of the members on record. Any other name gets a key from the new root.

**Fix.** `rotate` first learns the members in the grid's renewals, and refuses while a member whom it does not know has a peer online. That leaves those with neither. A key from the old root is known to whoever stole that root, and the copy cannot tell a forgotten member from a new one. Inviting such members again before the rotation records them. Afterwards, `join` names the member's key, and the operator vouches for it with `invite --member-key`. The folder checks that an earlier root gave that key to that name.

**Test.** `CommandOrdersTest.anOldCopyRotatesOnlyOnceItKnowsTheMembersWhoAreOnline`. `RotationTest.itDoesOnceTheOperatorVouchesForTheKey`.
`aCopyThatHasRotatedRenewsAMemberWhomTheOriginalInvited` demands the old key unasked, and is expected to fail. No rule can give that: the folder then has the very bytes of one that invites a true newcomer, who must not get it.

**Cost.** A second invitation for each such member.
