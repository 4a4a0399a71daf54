# The test of a relay that drops few envelopes did not force its trigger

**Found** by a developer, when a change to links' signals made `KnownDropsTest.andAlsoAmidBulk` pass. It is expected to fail, and the bug that it shows is still open.

**Cause.** The test had two ways out. Its large messages loaded the lying relay, so the two peers soon moved to overflow relays. And the liar sometimes dropped the request for a receipt, which gave it away.

**Fix.** The test's relays have room, and the liar spares requests for receipts and their answers. Its bounds and load are unchanged.

**Test.** On the seeds 1 to 3 of `-Dknown.seed`, the test amid bulk now fails each time, and the one with small messages passes.
