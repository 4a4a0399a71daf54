# One liar kept a job from starting

**How it showed.** `./quarry lab sim chaos-all --peers 12 --seed 2002211` lost a job. Twenty minutes after the last fault all eight keepers answered, no task had ended, and no new loan was made.

**Found by** fresh seeds of `chaos-all` on 12 peers, from 2,000,000, at 143d453. The sweep was stopped after about 2,970 seeds. Only 2,002,462 failed as well, and it too passes with the fix.

**Cause.** It came with [the fix for stalling keepers](keeper-stalls-a-job.md). While a keeper awaits the answer of a holder that another has named, no backup is due. That wait had no end but the holder's
silence. The liar's loan was replaced every second, probably as it passed the root on to itself, so it was neither confirmed nor given up.

**Fix.** The wait ends after 15 s.

**Test.** `ChaosTest.aJobEndsThoughItsNamedHolderNeverSaysThatItHoldsIt`, which rests on that one seed. No independent model tester has tried the fix, and the promise check did not run after it.

**Cost.** None.
