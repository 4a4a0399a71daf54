# `renew` from a restored folder withdrew others' renewals, and `rotate` withdrew all

**How it showed.** Ann was renewed while away, the folder was restored, and Bob was renewed. Ann was then refused as expired.

**Found by** a model testing restores, on real processes.

**Cause.** An edition replaces the one before, and was made from the folder alone.

**Fix.** Both commands read the grid's edition into the folder first, and `rotate` publishes it again.

**Test.** `CommandOrdersTest.anOldCopyKeepsRenewalsAndRevocationsOfMembersWhomItNeverKnew` and `aRotationKeepsTheRenewalsAndNeedsMoreThanALonePeer`.

**Cost.** Both need three peers or half of the known ones, and one later than 0.4.0. Any member can read the published certificates.
