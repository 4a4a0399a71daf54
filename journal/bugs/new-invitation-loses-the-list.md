# A researcher who is revoked and invited again had an empty list

**How it showed.** After the manual's cure for a lost invitation, `list` said that there were no jobs, and names and short IDs found nothing. `join` said to run `leave`, which refused with a false reason.

**Found by** an independent tester (a model), on real processes.

**Cause.** Lists and the right to resume go by the member's key, and a revoked key is replaced. A revoked machine can hand nothing over.

**Fix.** `join` and `leave` say that a revoked machine needs `--force`. The new certificate names the member's last two revoked keys, and the client reads their lists too.
Those lines are marked, and are found by ID. A name never means one, since whoever stole the invitation may have given it.

**Test.** `GridTest.aResearcherWhoWasRevokedAndInvitedAgainListsEarlierJobs`.

**Cost.** 34 bytes for each earlier key in that member's certificate, and one more request for each in a list.

**What has no fix.** `--resume` takes such a job's code and inputs from its keepers, but does all the work again. Task IDs are made from the owner's key, so that nobody can plant work in another's job.
A new key that inherited them would inherit what a thief had planted, and peers of 0.4.0 would compute other IDs for the same job.
