# Waits that are left

None of these gives a wrong value. The remedies below were reasoned about, and not built.

**Graphs that fit on no set of peers.** A failure cannot be certified: what a peer holds depends on its cuts and its other jobs, so no checker can repeat it. A cure exists, which is to drop an idle graph while its tasks go on, and make it again.
Joins, ledgers and hand-overs all read the graph, so each would change. `LargeGraphsTest.aJobWhoseGraphsFitNowhereEnds` is expected to fail.

**Over 47 MiB of small waiting values.** The job fails clearly. A value would need joins to put lists into payloads, which changes the IDs of tasks.
Giving `quarry run` the same limit was looked at, and left. One thread goes from the left, so it holds all rows of a graph before it runs the tasks that use them up, where a grid folds those first. A count of what waits would so fail jobs that a grid finishes, such as an `allOf` of 16,000 rows of 3.9 KB. `WaitingValuesTest` shows the difference.
Nor can the runtime make it a limit that `run` and every grid meet alike. The most that waits at once depends on the order in which tasks end, and on where steps are cut. The sum of all values that ever wait does not, but for needless branches of an `any`, which only a grid runs.
That sum would have to be carried through every shortcut and tile, and would refuse lattices that use their values up as they go. So the manual states it beside the limit on memory, where `run` and a grid differ too.

**A graph of millions of edges on overloaded cores** holds its peer's thread for over three ticks, and its lender takes the silence for a crash. More patience would slow every recovery. The cure is to open and fold graphs in slices. It has no test.

**A true task to the right of long searches in an `any`.** Nothing tells it from the others until it ends. Even turns for n tasks make the leftmost n times slower, and [that made the usual search far slower](bugs/any-waits-for-long-searches.md).
A sequential run does those searches first too. `KnownWaitsTest.aTrueTaskOfThreeSecondsAmongSevenEndlessOnesGetsItsShare` is expected to fail.

**Two lying registrars hide a laptop.** If k peers know where it is, k liars hide it, and only listing every laptop avoids that. With 2% liars, one laptop in 2,500 has two. It can still ask for work, and answers reach it.
A laptop could have others look it up and enlist if they fail, at two more dials for each probe. `KnownPlotsTest.twoLyingRegistrarsCannotHideALaptop` is expected to fail.

**A relay that drops little amid bulk.** A count cannot tell an envelope that was dropped from one that the question overtook. That needs numbered envelopes. `KnownDropsTest.andAlsoAmidBulk` is expected to fail.
