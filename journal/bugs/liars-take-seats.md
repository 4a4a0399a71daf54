# Liars could take keepers' seats by calling themselves steady

**How it showed.** On a large grid, five of a job's eight seats went to steady peers. If 600 liars of 30,000 claimed to be steady, two would sit in 47% of committees, and could give a cancelled job two ends.

**Found by** a model reviewing [the sums](../spreading-keepers.md).

**Cause.** Release 0.4.0 spaced out the members whom the operator vouches for, to spread their load.

**Fix.** They go first again, which gives 1.0% if 2% of them lie.

**Beside 0.4.0.** Both orders begin with the same three vouched members among their first seven, so either release finds the other's jobs. A new committee needs one witness of its proposer's release, which any three gateways have.
A hand-over looks further down the order the longer it waits. Each release would drop its copies of a result for the other's, so a peer now keeps its copy while a holder that it counts on runs 0.4.0.
This was reasoned, and not run on a mixed grid: the orders differ only from about 50 steady peers on.

**Test.** `SeatsTest`, and `AlwaysOnTest.noCopyIsDroppedForAPeerThatMayPlaceItOtherwise`.

**Cost.** The always-on machines keep every job, so their lines and disks limit submissions. If five of a dozen fail at once, 42% of jobs wait for them. If all are destroyed at once, every job is lost, which 0.4.0 survived on a large grid.
