# A small job waited beside idle cores under a low `memory_mb`

**How it showed.** On peers with four cores and 512 MB, three researchers each ran one long task with no data. A fourth one's tiny job waited for them.

**Found by** a model testing the workers.

**Cause.** Each researcher's worker counted as 224 MiB of the heap, whatever it held, so two filled it.

**Fix.** A worker that has a core counts with the heap that it reports. The cores bound how many such there are. One whose steps are all paused counts as before.

**Test.** `ResearchersApartTest.longStepsWithLittleDataKeepNobodyFromAnIdleCore`.

**Cost.** Each core may have a worker, at about 100 MB beside its heap, as the manual says.
