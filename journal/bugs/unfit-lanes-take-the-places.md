# Jobs that nobody can run keep idle peers from those that they can

**How it showed.** On eight idle peers, 400 jobs waited that fit on no machine, each with its own `--memory`. Then 40 tiny jobs were saved while the machines paused.
After the cores came back, 17 ended within 2 s, and the others one by one. Three had no end after 100 s. With one `--memory` for all 400, the 40 ended in 5 s.
This breaks the promise that an idle peer finds ready work within 2 s. The machine had about three runnable threads for each core in both runs.
With 200 such jobs, again three had no end after 100 s, where 0.6.0 ended all 40 in 13 s. So the bug came with `RootQueue`.

In the simulator, 200 researchers with one such job each do the same: two of 40 have no end after 120 s. With one researcher's 200, all end in 0.6 s.

**Found by** a model tester, on real processes.

**Cause.** `RootQueue` gives its 16 places to the lanes in turn, whether or not any thief can take their roots. A root that nobody takes keeps its place for over 5 s.
A root that is taken gives its place up at once, and its lane goes to the back. So with more than 16 unfit lanes at a keeper, the lane that could run gets one root in each round of all the lanes.

**Fix.** Roots that their keeper's own machine could not run have eight places of their own. And for 6 s from its turn, a lane passes the place of a root that is taken to its next.
So where the keeper could run what no thief can, a lane waits for one round of the others, and not for one round for each root.
In the test, the second rule alone ends all 40 jobs in 12.5 s, and both in 0.6 s.

**Test.** `PassedOverRootsTest.andBesideThoseOfManyResearchers`.
