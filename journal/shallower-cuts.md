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

## On 16 cores

16 peers on 16 idle cores of an AMD EPYC, f = 1, on three new grids each, alternately. Both builds logged each step, and times run from the job's first step to its last, so they leave out the command.
They are the code just before "Take back the lower levels of a first cut once values turn out large", without and with both changes above and that of the next section. Answers were not compared in these runs.
In the first run of the old code the kernel's time was several times the usual, which was not traced.

| | Before | After |
|---|---|---|
| `Carry`, first run, s | 12.8, 6.2, 6.0 | 5.3, 5.8, 5.8 |
| second run, s | 11.0, 5.4, 5.5 | 5.1, 5.0, 4.4 |
| GB that steps stored in it | 6.3, 5.6, 5.8 | 4.2, 4.3, 3.2 |
| GB that they fetched | 3.7, 2.7, 3.0 | 2.6, 2.5, 1.8 |
| the peers' CPU, s | 96, 48, 50 | 43, 42, 33 |
| k-means over 126 MB of doubles, first job of a new grid, s | 9.5, 5.6, 8.8 | 5.6, 5.6, 6.4 |
| second run | 2.6, 2.4, 2.9 | 2.1, 2.2, 3.0 |
| of that, after the last round | 0.42, 0.72, 0.86 | 0.29, 0.28, 0.33 |
| third run | 2.4, 2.2, 2.4 | 1.9, 1.9, 1.9 |

**The aims of 3 s and of 0.35 of the cores are still missed.** With 8 s for one core, k-means reaches 0.09 at first, and at best 0.26.
The first wave still lends pieces of one to four leaves, and a join's checker is drawn at random, so it mostly fetches both inputs.

## The last check of a job in rounds

The same trace showed k-means idle for its last quarter. The holder of the rounds runs two or three tasks of each itself. At 12 ms they are too small for certificates, and were counted by round.
So they were folded into the root's item, and one checker ran them all after the last round. A round now takes over the count of those before it.
In the simulator, 20 rounds of 16 tasks of 10 ms went from 1,184 to 955 ms, and their longest item from 130 ms to 10 (`CrumbsOfRoundsTest`). The price is a certificate for each such task.
At first rounds also took over crumbs that only join certified facts. That gained nothing, and tipped the one seed of the test of affinity in `InputsOnDemandTest` past its limit. Now only crumbs of a millisecond or more count.
The table above is from before that. The test was not changed, and its ratio runs from 0.53 to 0.78 over eight seeds of the older code, against a limit of 0.67.

## A worker's memory

A worker's growth with its input was its young generation, which doubled for good as soon as two steps existed at once. Any long job comes to that.
Peaks in MB on two peers, with files of 3 MB, one run each:

| 108 MB of input, then 1,080 | Worker | Peer |
|---|---|---|
| before | 234, 299 | 166, 209 |
| paused steps do not count | 239, 314 | 163, 220 |
| and it grows only if most allocation comes from more steps | 230, 236 | 170, 203 |

The worker is level. The peer is not: its heap and its compiled code grow. What the smaller generation costs a full grid in collections was not measured.

## Tried or weighed, and left

| Idea | Why not |
|---|---|
| Bulk outside protobuf, on its own thread | Of the peers' CPU in `Carry` (async-profiler, four peers), hashing is 27%, and the copies and zeroing that protobuf causes are 6%, with about 5% in collections. The peer's thread has 40%, spread thinly. Saving all 11% would not reach 6 ns |
| Counting CPU for a moved byte as before | All the peers' CPU over the bytes that steps fetched is 16 to 18 ns, with or without these changes. It includes storing what never moves |
| Compiling SHA-256 sooner in a worker | A new JVM checks block trees at 5 to 7 ns a byte for its first 50 MB, and then at 2. Three settings of `CompileThresholdScaling` gained nothing beyond the noise |
| Blocks of 256 bytes, for fewer bytes fetched than 1.31 for each read | By arithmetic a read of 3 KB would go from 1.27 to 1.20, and the fleet to about 1.24. Every whole chunk would take a quarter longer to check |

On a new grid k-means uses about 105 s of CPU, upload included, where its second run uses 30. Most of the difference is 32 JVMs warming up. In half the first runs a few input fetches also waited about a second, which was not traced.

## The crumbs of rounds were taken back

With them, `GraphsTest` failed: a tiled graph whose holder crashes ran each step 2.7 times, where 2.3 are allowed. [Its causes are older](bugs/a-root-lent-three-times.md), and only one was mended in time.
So the change is gone ("Take back checking the crumbs of rounds as they add up"), with its gain for k-means. The test's one seed passes without it, but that is timing and no cure: before either step, 8 of 12 seeds were over the limit.
