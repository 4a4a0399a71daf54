# A sweep forgot its job before it had reported

**How it showed.** A sweep with failed rows was killed just after its last row. The same command then saved a second job, and ran every row again.

**Found by** `audit local`, as `doubled`, in a run on a machine that was several times slower than usual.

**Cause.** The command deleted its memory of the job, then replayed the first failed row for up to three seconds, and only then reported.

**Fix.** It forgets last. The audit no longer excuses a killed command whose folder is gone: only a printed report ends a sweep.

**Test.** `SweepTest.aCommandThatDiesBeforeItsReportStillKnowsItsJob`.

**Cost.** None.
