# Jobs of different researchers shared a worker

**How it showed.** A job that broke out of the JVM could have read and falsified every job in that process, then or later. From the list of 0.4.0's known bugs.

**Fix.** A process serves one researcher for all its life, in the pool and in the annex. The first has the whole heap as its cap, and each further one a quarter.
Idle workers end when all together pass one heap. If the busy ones report over two heaps, the fullest ends, and its jobs move to the annex.

**Faults of the first fix,** which a model testing it found on real processes. Paused steps kept their workers, so ten researchers took 2.3 GB under a limit of 512 MB. A further researcher now starts only if the busy workers leave room.
And a long step in the annex kept another researcher's tiny job out for 20 s. A job whose need is known then runs in its researcher's own worker.

**Rejected.** Caps that add up to the limit allow only a few workers. A fifth researcher would then wait behind long steps, or each step would start a JVM. A worker for each job would lose the compiled code of repeated jobs.

**Test.** `ResearchersApartTest`.

**Cost.** A researcher's first step on a peer waits for a JVM, and each worker takes about 100 MB beside its heap. With the default heap, about nine researchers work on one peer at once. Those whose jobs fill a heap undeclared take turns in the annex.
Workers that all grow at once can pass the two heaps for a second or two. Those of 0.4.0 report no size.
