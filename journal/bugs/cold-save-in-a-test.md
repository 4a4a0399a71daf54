# A test's first save failed on full cores

**How it showed.** Once, at a load of over 100, the first save of `TrueRepliesTest` got two of three receipts.

**Found by** CI.

**Cause.** Samples of all threads on a starved core showed the cold compiler taking 12 s, which leaves a save its least time of 3 s. The save then took 2.4 s, mostly in loading classes. A real peer has those in an archive, and a test's process does not.

**Fix.** `SmallGrid` first saves one job on a grid of its own, once for each process. No test's limit has changed.

**Cost.** A few seconds for each test process.

`FailingDiskTest` ran beside it. That opens a database about three times for each call, error and spell, so it is slow wherever cores are full.
