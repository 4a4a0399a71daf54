# A sweep of jobs with large roots ended the peer that took them over HTTP

**How it showed.** 16 small requests, whose constructors each made a 96 MB array, ran the peer out of memory.

**Found by** an independent tester (a model), on real processes.

**Cause.** It came with [large roots](large-root-refused.md). The room for uploads was charged by the request's length, and a root is made after that. A resumed job's files were not charged either.

**Fix.** `UploadRoom` also charges the jar, the root and a resumed job's files. A submission that finds no room is told busy.

**Test.** `ApiTest.slowUploadsHoldUpNoSmallJobAndMakeNoSavedOneBusy`.

**Cost.** Such jobs take turns. A resumption over HTTP asks for its ancestor's status once more.
