# Rounds and merged runs failed a job for a task that it never needed

**Found by** a model tester, on a grid of honest peers.

**How it showed.** A shared task that fills the heap lay behind one that throws. `quarry run` gave a value, and the grid a certified `heap/stack limit` after six minutes.

**Cause.** Both ran that task ahead of need, and passed its failure on.

**Fix.** After the first dead worker the step is [wary](../work-ahead-of-need.md), and gives the call or the run up. The waiting task also takes any failure. Either way the plain recursion takes over.

**Tests.** `NeedlessWorkTest.roundsGoBackToThePlainRecursion` and `soDoesAMergedRoot`.
