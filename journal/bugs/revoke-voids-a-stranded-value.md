# `revoke` destroys a value that is not final

**How it showed.** All of a job's keepers and one of its two voters were lost. The operator revoked the other voter with no `--force`. The three copies of the value were then deleted, and nobody had the inputs.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** An outcome that needs a revoked key's vote is dropped. The guard of `revoke` counts copies, but not whose votes they rest on, and stand-ins fetch a job's files only when a client asks.

**First fix.** `revoke` asked every peer that may keep jobs who had certified its stranded outcomes, and refused to revoke such a voter without `--force`. That dialled up to 1,000 peers, any liar could make it take `--force`, and a holder that was off could not object.

**Fix.** A holder hides a voided outcome and keeps it, on disk. It goes only to a client that asks with `result --voided`, so a lying holder still cannot show what it signs with a revoked key. The poll is gone.

**Test.** `StrandedJobTest.revokingAVoterHidesAnOutcomeThatIsNotFinalAndKeepsIt`, which also restarts the holder.
