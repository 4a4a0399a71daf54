# A restored folder silently left out a member who had been let back in

**How it showed.** After a backup, a member was revoked and invited again. From the backup, `renew --all` skipped them with no word.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** The folder learns the revocation from the grid, which never sees an invitation.

**Fix.** `renew --all` names the revoked, and says how to record one again. Renewing each one's next key unasked was rejected: it would give back a right that the new invitation had taken.

**Test.** `CommandOrdersTest.anOldCopyNamesAMemberWhomItKnowsOnlyAsRevoked`.

**Cost.** None.

**Still open.** Until then, `members` shows only that the recorded key is revoked.
