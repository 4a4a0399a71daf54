# A revoked key could still second a false value

**How it showed.** A member who had a revoked member's key signed a false value with both, in a job at f = 1 that was submitted before the revocation. It became the job's end.

**Found by** a model reading who may vote.

**Cause.** Votes count by the revocations that the submission records, so that a result verifies for ever.

**Fix.** That stays the rule for verifying. But no holder or keeper now takes a fact from a loan or a ledger if it needs a revoked key's vote.
Keepers treat such an outcome as discredited, so a lying keeper cannot propose it either.

**Test.** `KnownForgeriesTest.norCanOneWhoWasRevokedBeforeAnyTaskRan` and `norCanAKeeperThatProposesTheValueItself`.

**Cost.** Work whose last certificate has that vote may be done again, after a crash or a conviction. So is an outcome with that vote that is not final yet.

**Still open.** Jobs of a 0.4.0 runtime keep the old rule.
