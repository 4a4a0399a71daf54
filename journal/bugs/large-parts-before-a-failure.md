# A failed job may keep fewer than 16 MiB of its earlier parts (open)

**How it showed.** Of 3,000 parts of 300 KB, number 200 failed. About 55 would fit, and `result --partial` had none.

**Found by** a model testing the clients, on real processes.

**Cause.** `TopJoins.failed` keeps or drops each range of a wide join whole.

**Weighed.** A list does not say where its elements end, and a peer resolves joins without the codec. Cutting a range needs such an index in each range's value. Keeping the whole range that passes the limit could make the end wait for hundreds of MiB. Either changes a certified outcome, so peers of two releases would contradict each other unless the rule follows the job's runtime.

The failure could also carry the range's first payloads, and leave the reader to find the last whole value. But then no client knows how many parts it has before it has fetched them all.

**Test.** `CarriedPartsTest` is expected to fail.
