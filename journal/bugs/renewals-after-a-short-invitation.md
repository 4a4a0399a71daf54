# After a short invitation, `renew` left a member out, or reached none of their machines

**How it showed.** A member had 100 days, and a short invitation that had expired. `renew --all` skipped them. If the short one had a further right, `renew NAME --valid 30d` said "Renewed", but no machine could get that certificate.
The promise check found the reverse: a machine whose short invitation had expired took the replaced long certificate, and went on submitting.

**Found by** a model reading the operator's tools. Both then showed on real peers.

**Cause.** `--all` looked only at each member's latest certificate, and the grid got only each member's longest.

**Fix.** `--all` takes everyone with any certificate in force, and gives back no right that has expired. The grid also gets a shorter renewal, and offers it to the machines that have the short invitation. No machine takes a certificate that its own has replaced.

**Test.** `CommandOrdersTest.allIncludesAMemberWhoseShortInvitationHasExpiredButNotItsRights` and `aShortRenewalReachesItsMachineAndALongerOneTheOthers`; `UpdateTest.norDoesItOnceThatHasExpired`.

**Cost.** A peer of 0.4.0 offers only the longest.
