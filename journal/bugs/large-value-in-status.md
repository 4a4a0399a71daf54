# The Java client threw on the status of a job with a large value

**How it showed.** `JobJson.result(status(id).chain())` threw a decoding error.

**Found by** a review of release 0.2.0.

**Cause.** It decoded a value whose payloads were still on the grid.

**Fix.** Such a status has `value_bytes` and no `value`.

**Test.** `UpgradeTest.aLargeValueThatIsStillOnTheGridIsDescribedByItsSize`.

**Cost.** None.
