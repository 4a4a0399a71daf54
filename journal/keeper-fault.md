# The slowest small jobs when a peer fails

**The aim** is that the slowest 1% of 2,000 small jobs take at most 1.25 times as long when a keeper dies or freezes. `quarry lab sim keeper-fault` submits 30 a second to 12 peers, and `benchmarks/small_jobs.py` does so on real processes.

**What a freeze cost.** The grid takes about 4 s to call a frozen peer dead. Until then, two submissions in three waited 300 ms for its offer of a seat.
A gateway now remembers who let it wait, and takes the next peer at once until that one answers again.

Simulated p99 in seconds, seeds 1 to 3:

| | No fault | Killed | Frozen |
|---|---|---|---|
| before | 0.36, 0.41, 0.45 | 0.42, 0.43, 0.78 | 0.62, 0.54, 1.40 |
| gateways remember | the same | 0.42, 0.43, 0.73 | 0.58, 0.60, 1.21 |

**A wrong guess:** that this wait was the tail. It was the cost of about 70 jobs, and they are now as quick as any, but p99 hardly moved.
The slowest are some 25 jobs for which the frozen peer was a checker or a holder. Each waits a second or two, and each host finds that out by itself.
