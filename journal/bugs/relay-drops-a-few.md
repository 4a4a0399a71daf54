# A relay that dropped under a quarter was not found

**How it showed.** A sender stayed with a relay that dropped one envelope in 41. From the list of 0.4.0's known bugs.

**Cause.** The request for a receipt overtakes bulk, so a quarter was allowed to be missing.

**Fix.** Where nothing large was sent, two short receipts in a row make the sender change its relay.

**Test.** `KnownDropsTest`.

**Cost.** Two broken links in a row also do. A relay that drops little amid bulk, or repeats old envelopes, is still not found.
