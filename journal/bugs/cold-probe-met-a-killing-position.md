# A cold probe died at a position that one thread's table spares it

**Found by** a model that read the code, in [the work on failing positions](../failing-positions.md).

**How it showed.** In a game of seven positions, `quarry run` gives 2, and a probe with a cold table runs out of memory.

**Cause.** One thread's earlier probes bound a position, so its later ones never open it. On a grid each probe may have another worker.

**Fix.** A [wary](../work-ahead-of-need.md) probe is unknown, and the biased probes that follow first take heavy positions as failing ones. If they agree, the answer holds whatever those positions are.

**Left.** If the answer also depends on a heavy position that does fit, the probes are repeated in full, and may die as before. So may a position that overflows the stack inside the JDK with little fuel. One that loops holds a cold probe for a task's whole fuel.

**Test.** `NeedlessWorkTest.aProbeWithAColdTablePassesOverAPositionThatKills`, and the one after it for what is left.
