# Keepers left before their heirs had heard

**How it showed.** Eight keepers were stopped at once. Each logged "it handed over", and no peer had the job afterwards. It was on the list of 0.2.0's known bugs.

**Cause.** A keeper left 50 ms after it saw the decision, and only some of them spread the news at once.

**Fix.** Every leaving keeper offers the new record, and waits until peers that stay confirm it. A second case showed in the simulator: 60 MB of inputs took longer than the fixed 3 s. The wait now grows with what must be copied, and a keeper that gives up logs that.

**Test.** `WholeCommitteeLeavesTest` and `CrowdedStormTest`.

**Cost.** A shutdown can wait 15 s for heirs, where it waited 3. A suspend does not wait that long.
