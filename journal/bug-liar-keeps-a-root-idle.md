# One liar kept a job from starting (open)

**How it showed.** `./quarry lab sim chaos-all --peers 12 --seed 2002211` loses a job. Twenty minutes after the last fault all eight keepers answer, no task has ended, and no new loan
is made. The liar, whose first kind is `FALSE_TROUBLE`, goes on telling about 30 lies a second. `status` says that its tasks are changing hands.

**Found by** fresh seeds of `chaos-all` on 12 peers, from 2,000,000, at 143d453. It was the only failure in the first 2,200. No protocol between peers has changed since.

**Cause.** Not traced. It looks like a case that [the fix for stalling keepers](bug-keeper-stalls-a-job.md) misses: the keepers hold a loan of the root, and none finds a backup due.

**Fix.** None has been tried.

**Test.** `ChaosTest.aJobEndsBesideALiarWhoTellsOfFalseTrouble` is expected to fail. It rests on one seed, so a change to the random draws may hide the bug without mending it.
