# A stopped release left a job that nobody could run

**How it showed.** Most peers were on trial with a new release, and a job was saved for its runtime. After `release stop` they all went back, and the job waited for the next release.

**Found by** a model testing upgrades.

**Cause.** A peer announced its new runtimes while it could still go back, and the grid takes a job once half its members announce the runtime.

**Fix.** It announces them only once the release has come up, after which it never goes back. Until then such a job gets "busy". Failing the job later was no choice, since its keepers would then run 0.4.0.

**Test.** `WithdrawnReleaseTest.aRuntimeCountsForNewJobsOnlyOnceItsReleaseCannotGoBack`. On four real peers of 0.4.0, the job was stranded without the fix. With it the job got "busy", and one ran once the release had come up.

**Cost.** One more announcement for each update. For the 20 s of its trial a peer gets no work of its release's own runtimes, even if the release before had them too.
