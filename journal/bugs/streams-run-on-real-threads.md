# A job's own stream class ran the JDK's streams in parallel

**How it showed.** `Stream.concat` with a job's `Stream` gave results that did not repeat, and its threads outlived a cancel or a pause.

**Found by** a review of release 0.2.0.

**Cause.** The JDK asks the job's object whether it is parallel. In `java.base` the allowed methods that do so are `concat`, `takeWhile` and `dropWhile`, of all four kinds of stream.

**Fix.** Their results are made sequential before the job sees them. The other place where the JDK takes a job's word, the array from its `toArray`, was guarded already.

**Test.** `IsolationTest.aConcatenatedStreamIsNeverParallel`, `noStreamThatTheJdkMakesOfAJobsOwnIsParallel`, `aCancelledStepLeavesNoOtherThreadAtWork`.

**Cost.** None.
