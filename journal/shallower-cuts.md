# Taking back a cut that spills large values

**Problem.** After [moving less](moving-less.md), `Carry.java TREE 128 20 20000000` still stored 5.6 GB, where 16 whole subtrees need 1.2.
A trace of every step on four peers showed why. Each peer's first step is cut inside its first leaf, 2 ms in, before any size is known.
It then ran that cut's whole spine itself, and stored both halves of each level: seven arrays for four leaves. Its checker stored them again. Storing one takes about as long as a leaf runs.

| Option | Why not, or why |
|---|---|
| Wait for the first value before any cut | Every recursive job would spread one leaf's time later at each level |
| Send the size with each loan | The first wave of loans is out before any leaf has ended |
| Split breadth first at the root, one piece for each idle peer | It suits only balanced trees on idle grids |
| **Run the step again with a shallower cut** | Chosen. Its calls only descend, so that takes about a millisecond. Tiles already replace an open graph in this way, and the lent tasks keep their IDs |

It happens once for each job and peer, and only if the first value would take longer to move than it took to make. That leaf runs again, and is counted again in the job's progress.

Alone, that took the stores on four peers from 1,440 to 1,140 MB. The merged subtrees were then cut by the limit of 64 MiB on a frontier, with four arrays on the stack and only their joins left.
Doubling the limit would raise every step's memory. Instead the data that the next continuation consumes no longer counts. Its value may add to the peak, as a leaf's always could.
