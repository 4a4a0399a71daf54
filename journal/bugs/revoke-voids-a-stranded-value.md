# `revoke` destroys a value that is not final

**How it showed.** All of a job's keepers and one of its two voters were lost. The operator revoked the other voter with no `--force`. The three copies of the value were then deleted, and nobody had the inputs.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** An outcome that needs a revoked key's vote is dropped. The guard of `revoke` counts copies, but not whose votes they rest on, and stand-ins fetch a job's files only when a client asks.

**Fix.** `revoke` asks every peer that may keep jobs who has certified its stranded outcomes, and refuses to revoke such a voter without `--force`.
Keeping the value lost: a lying holder could then show any value that it signs with a revoked key.

**Test.** `StrandedJobTest.theVoterOfAnOutcomeThatIsNotFinalIsRevokedOnlyByForce`.

**Cost.** Each revocation dials up to 1,000 peers, and one that is listed and silent delays it by up to 14 s. Any lying peer can make it take `--force`. A holder that is off, or of 0.4.0, cannot object.
