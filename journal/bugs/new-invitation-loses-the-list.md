# A researcher who is revoked and invited again has an empty list (partly open)

**How it showed.** After the manual's cure for a lost invitation, `list` said that there were no jobs, and names and short IDs found nothing. `join` said to run `leave`, which refused with a false reason.

**Found by** an independent tester (a model), on real processes.

**Cause.** Lists and the right to resume go by the member's key, and a revoked key is replaced. A revoked machine can hand nothing over.

**Fix.** `join` and `leave` say that a revoked machine needs `--force`, and `list` speaks of this membership. The manual revokes only if the invitation may be in other hands, and has the researcher save the list first.

**Still open.** Earlier jobs are found only by their whole IDs, and cannot be resumed. A list by person would take in the jobs of whoever stole the invitation, so a name could mean the thief's job. `GridTest.aResearcherWhoWasRevokedAndInvitedAgainListsEarlierJobs` is expected to fail.
