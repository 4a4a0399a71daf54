# `renew --all` dropped a right that was still in force

**How it showed.** A volunteer of 200 days was made a researcher for 100, and then got a short invitation for another campus. Once that had expired, `renew --all` made them a volunteer of the old campus.

**Found by** a model testing the operator's tools.

**Cause.** It took the terms of the longest certificate, and left out the others in force.

**Fix.** It takes the latest terms, less the rights that no certificate gives any more. A right that the operator left out of the short invitation stays out, as it does before that expires: `invite` keeps each right unless told otherwise.

**Test.** `CommandOrdersTest.allKeepsTheTermsOfAnExpiredInvitationThatAnyOtherStillGives`.

**Cost.** None.
