# A repeated sweep cancelled its job before the new one was saved

**How it showed.** With another `--memory`, a submission that was then refused or busy left no job running.

**Found by** a model reading the sweep's code.

**Cause.** Only an ended or stranded job could be resumed, so the command cancelled first.

**Fix.** It saves the successor, and then cancels. A repeated command cancels the predecessor again, in case the last one ended between the two.

**Test.** `SweepTest.aRunningSweepIsCancelledOnlyOnceItsSuccessorIsSaved`.

**Cost.** For a moment both jobs count against the researcher's share.
