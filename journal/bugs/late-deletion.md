# A queued deletion removed a confirmed copy

**How it showed.** On disks that took 50 ms to delete a file, five keepers had confirmed a job's input and none had it. One crash then left the job without a result.

**Found by** a model reviewing the design, and shown on real processes by another.

**Cause.** An eviction deleted the file's lasting name later, on another thread. By then a new copy could have that name. A sync could also pass a draft that had just replaced the copy it was asked about.

**Fix.** The name is freed under the lock that syncs take, and only if no newer copy has it. A sync confirms only a file with its lasting name.

**Test.** `PayloadDiskContractTest`, which runs on the real disk with delayed chores, and on the simulated one.

**Cost.** None.
