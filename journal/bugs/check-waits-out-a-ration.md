# A check waited a minute on an idle peer

**How it showed.** `BackupsTest.stepsThatAreAllLongLoseNoBusyCoreToBackups` failed in 6 seeds of 18. All but one of 128 leaves were
certified, and the grid stood idle.

**Found by** running the simulator's tests on other seeds.

**Cause.** A checker took a second long check from one host while it ran the first. That used up the host's ration, so the second was held
back for a minute. The checker kept asking whether it was still wanted, and the host took that for progress.

**Fix.** A batch that has not begun is refused once the ration would hold it for longer than it takes to run, as a new one would be.

**Test.** That one. The job took 340 to 402 s in 18 seeds, and now takes 340 to 360.
