# `chaos` drew few of the faults that the promises cover

**How it showed.** From the list of known bugs. It drew three kinds of lie, and no resumed job, warned suspend, withdrawn core, dying
worker, memory need or full keeper. So thousands of seeds passed on a build with known bugs.

**Fix.** `chaos-all` draws all of them, and a run of seeds goes through every lie. `chaos` draws what it did.

**Test.** `ChaosTest.soDoTheyWithEveryKindOfLieAndStrain`.
