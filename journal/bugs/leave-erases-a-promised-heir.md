# `leave` erased a machine that had signed for a seat

**How it showed.** Eight keepers of 24 members ran `quarry leave`, and three seconds later eight others did. With links delayed by 150 ms, 13 of 100 saved jobs were stranded for good, and every command had status 0.

**Found by** an independent tester (a model), on real processes.

**Cause.** A leaver looked once at its seats and results. An heir whose receipt was out had neither yet, so it went at once, and the old keepers then decided on a committee of erased disks.

**Fix.** A receipt holds its signer until the seat has come and been passed on, unless more than a quorum of the present keepers confirm that they stay. A leaver looks again at all that it holds until it finds nothing new.

**Test.** `BequestTest.heirsThatHaveSignedForASeatWaitForItAndPassItOn` and `aReceiptThatWasNotNeededHoldsNobodyBack`.

**Cost.** `leave` is refused while a job for which this machine has signed lacks keepers and cannot hand over.
