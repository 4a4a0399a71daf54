# `revoke` destroys a value that is not final (open)

**How it showed.** All of a job's keepers and one of its two voters were lost. The operator revoked the other voter with no `--force`. The three copies of the value were then deleted, and nobody had the inputs.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** An outcome that needs a revoked key's vote is dropped. The guard of `revoke` counts copies, but not whose votes they rest on, and stand-ins fetch a job's files only when a client asks.

**Fix.** None yet.

**Test.** None yet.
