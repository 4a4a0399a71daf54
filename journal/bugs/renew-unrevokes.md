# `renew` let a revoked member back in

**How it showed.** `renew` from a restored folder, or beside a `revoke`, gave the revoked name its next key. The next roster wrote a working invitation.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** It chose the members before it had the lock or the grid's charter. A roster had a like fault: a revoked name that the copy had never known passed for a newcomer.

**Fix.** Every command decides within [one path](../one-path-for-the-operator.md), and `invite` within the same lock. A roster looks whether a new name's first key is revoked.

**Test.** `CommandOrdersTest.aRenewalThatBeganBeforeARevocationDecidesAfterIt` and `anOldCopyKeepsRenewalsAndRevocationsOfMembersWhomItNeverKnew`.

**Cost.** A command waits for any other in its folder.
