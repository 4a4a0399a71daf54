# Rules that loop after a needless move stalled a team

**Found by** a model tester, on four honest peers.

**How it showed.** The grid took 290 s for a game that one thread solves in 6 s.

**Cause.** A hand asked whether to stop only between visits, and one visit could use a task's whole fuel.

**Fix.** A team's visit is [light](../work-ahead-of-need.md), and a heavy one counts as stuck. The same game took 12 s.

**Test.** `NeedlessWorkTest.aTeamIsNotHeldByRulesThatLoop`.
