# One keeper that had missed a dispute made the others vote in the middle of it

**Found by** a model reviewer, by reading and then in the simulator.

**How it showed.** Two machines with one bug had certified a false leaf, and a third was in a dispute. One keeper missed the notices, and got the root's result half a second before the others.
The job ended during the dispute on three seeds of three, with a wrong value on two.

**Cause.** A keeper held a proposal back only if it already had the outcome from the root's holder.

**Fix.** [One gate](../one-gate.md) takes outcomes from every source.

**Tests.** `EarlyProposalTest` and `OutcomeGateTest`.
