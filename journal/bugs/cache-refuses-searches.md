# The cache of rewritten classes refused searches

**How it showed.** In 0.5.0, `quarry run` refused a job with an `any` whose tasks wrote to anything, even their own array: "the job's classes are not valid: filter status: REJECTED".

**Found by** a model running the known issues through the real command.

**Cause.** The cached object had gained a class that the cache's filter did not list, and an entry that could not be read refused the job. The corpus ran in one JVM, without the cache.

**Fix.** That class went with [the ordered `any`](../ordering-any.md), and an unreadable entry is a miss.

**Test.** `RewriteCacheTest.aDamagedOrUnreadableFileIsMadeAgain`. CI runs `scripts/compare-jobs --corpus`, which also fails if a second run does not use the cache, since a miss would now hide the same mistake.
