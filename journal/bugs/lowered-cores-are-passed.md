# A lowered `cores` was passed during long library calls

**How it showed.** The manual allowed 15 s. Beside an older running step, a paused one in such a call was never stopped at all. From the list of 0.4.0's known bugs.

**Cause.** Only the end of its process stops such a call, and a worker put that off while its other steps had more to lose.

**Fix.** After the limit falls, the peer ends a worker that has a paused step and reports too many busy cores three times in a row, which takes about 3 s.

**Test.** `IsolationTest.aLoweredLimitOfCoresStopsAStepThatIsStuckBesideALongerOne`.

**Cost.** That worker's other steps start again.
