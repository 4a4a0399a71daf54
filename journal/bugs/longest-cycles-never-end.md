# A cycle that took more fuel than one task may was started again for ever

**How it showed.** A test's host gave such a cycle up before its end, and every later try would have too. The same held for a deep chain, and for a game's drawn region.

**Found by** a model, as the rest of [an earlier fix](long-cycles-start-again.md).

**Cause.** The work under way that a step's limits leave out had a fixed cap, to bound what a liar can ask of a checker.

**Fix.** A host has no cap. A checker's grows with the fuel that the host claims. A host whose table may hold such a cycle claims its fuel in each later step, since the checker's table may not.

**Test.** `aCycleOfAnyLengthIsSolvedByTheStepThatMeetsIt` and `aCheckerSolvesAsLongACycleAsIsClaimedAndNoLonger` in `SearchEndsTest`.

**Cost.** In a job with shared tasks or a game with cycles, a check is bounded only by its claim. It was so already for up to 50,000 long calls. A large claim puts the check at the end of the queue,
and its time is charged to the asker's ration. After such a cycle, that worker's checks in the job all wait as long ones do. A step may hold a core for as long as the cycle takes, and a crash loses it.

**Rejected.** A failure at a stated limit: a cycle's fuel depends on what a worker's table holds, so peers would not agree. A cap that doubles after each try: in a large grid each checker is new.
