# A search's cost of -0.0 came back as 0.0

**Found by** an earlier review (a model), and shown against the plain recursion.

**Cause.** Costs are compared with one zero, and the answer's was worked out from that.

**Fix.** The walk also keeps each bound as the author gave it, for the answer alone.

**Test.** `SharedObjectsTest`: `CostOfMinusZero`.

**Cost.** None.
