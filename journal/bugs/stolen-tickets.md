# A backup could end the loan that it backed up

**How it showed.** A member who was shown loans' tickets released them, and a job of a minute did not end in two. It could also tell a holder to rest.

**Found by.** Reading the code, with the question of what one member can still do.

**Cause.** A holder took a release or a renewal from anyone who knew the ticket, and every backup is shown it.

**Fix.** Only the lender who made a claim can renew or release it.

**Test.** `StolenTicketsTest`, `ClaimsTest.onlyItsOwnLenderCanRenewAClaimAlsoOnceItHasLapsed`.

**Cost.** None.
