# On a busy machine, a lowered `cores` did not stop a stuck step

**How it showed.** `IsolationTest` failed once, beside other tests.

**Found by** the test suite.

**Cause.** The peer judged by the worker's load. Two threads at the lowest priority got about 40 s of CPU in as many seconds, which looked like one.

**Fix.** The worker also says whether a paused run is still going.

**Test.** `IsolationTest.aLoweredLimitOfCoresStopsAStepThatIsStuckBesideALongerOne`, on busy cores or on one.

**Cost.** A starved step that does not reach its pause in 3 s has its worker started again.
