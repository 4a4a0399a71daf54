# A colleague was told to try again, for ever

**How it showed.** In a shared folder with another member's interrupted sweep, the command ended with status 69 and "only its owner can submit a job".

**Found by** a model tester, on real processes.

**Cause.** It sent the stored job without looking at its owner. A save believes only receipts, so the gateways' refusals counted as silence.

**Fix.** Another member's job starts a new sweep. A client refuses to send one at all, so `submit --retry` says the same at once.

**Test.** `SweepAgainTest.aColleagueStartsANewSweep`.
