# Keeping memory level

## The problem

In an hour's soak of `f5847e0`, the largest peer with its worker went from 238 to 603 MB. The suspects were the worker's
cache of loaded jobs, state of ended jobs in `core`, and native memory. None was the cause.

## Finding it

Each process's `smaps` was split every 10 to 30 s into heap, compiled code, files and the rest, beside GC logs and native
memory tracking. Only the peer's heap grew. The worker's stayed at 13 to 15 MB.

| Workload | Largest peer's heap in use | After one full collection |
|---|---|---|
| 5,173 short jobs in 7 minutes, 8 peers | 72 MB | 17 MB |
| `campus` on `f5847e0`, 12 peers on 8 cores, after 29 minutes | 111 MB | 23 MB |

In those 29 minutes that peer had one full collection, at 106 s, and it was for the code cache. JDK 25's serial collector
grows the old generation when it promotes, and collects it only at the heap's cap, which is 1 GB. Whatever
outlived a few young collections stayed, so a busy peer gained 3 to 5 MB a minute, with room for 680 MB. The soak
needs 6 MB a minute. Its peers had a whole core each, but that rate was not reproduced.

The worker had a step and no slope: the C library kept about 35 MB that the optimising compiler had used and freed.

## The fix

`HeapTrimmer` asks for a full collection when the heap has grown by half, or after five minutes, and then rests 200 times
as long as that took. `TrimNativeHeapInterval` gives the C library's memory back. A worker that has run steps ends after
five idle minutes, which frees its jobs' classes, inputs and compiled code with no rule for each.

- A smaller cap would fail a peer with full queues or a large member list.
- G1 and the parallel collector were not tried. The worker's speed was tuned on the serial one.
- Every two minutes was too often: one collection with 30,000 members takes 0.2 s, and an idle peer may use 1% of a core.

| Resident heap of a peer | Before | After |
|---|---|---|
| The largest, in 7 minutes of short jobs | 78 MB and rising | 39 MB at most |
| The median, 12 s after a job with a 200 MB input; two runs | 470 and 500 MB | 15 and 16 MB |

With 2,000 different programs in turn, a worker levels off after two minutes at 13 MB of heap, 17 MB of code and about
65 MB of the rest. Its replacement has 8, 2 and 25 MB.

Goodput did not move by more than it varies. Each cell is three alternating runs on one 8-core machine.

| | Before | After |
|---|---|---|
| `tree`, 20,000 leaves of 5 ms, 8 peers | 0.40, 0.43, 0.49 | 0.42, 0.42, 0.44 |
| `campus-baseline`, 12 peers | 0.28, 0.30, 0.30 | 0.29, 0.29, 0.30 |

The next soak stayed between 245 and 282 MB by the measure that had reached 603, and fell to 133 once idle.

## A worker must not shrink at once

The first version shrank both heaps to what was live at every full collection, and the runs above had that. No example
noticed, as none holds much. But the young generation is sized from the old one, so it stayed at 5 MB, and a task that
builds a large map had all of it promoted. This is one thread building tree maps, in a JVM of its own:

| Entries in each map | No trimming | Shrinking at once | The same, 64 MB young | **Shrinking in steps** |
|---|---|---|---|---|
| 50,000 | 15.9 s of CPU, 1,976 MB | 42.3 s, 1,369 MB | 10.5 s, 63 MB | 13.3 s, 520 MB |
| 500,000 | 19.2 s, 1,976 MB | 41.8 s, 1,381 MB | 35.4 s, 1,374 MB | 19.3 s, 1,750 MB |

So only the peer shrinks at once. A worker that never idles takes four collections, or 20 minutes, to come down.

## One true leak

`ForgettingTest` walks every object that simulated peers hold, before jobs and after their retention. Comparing sizes
of maps alone would have missed what it found: the 64 remembered lost loans each kept a whole dead holding, with its
plans and up to 100,000 inherited facts. They now go when the job leaves the peer.

What stays has a fixed size, except for a job's entry during its retention. The 8 peers of the short jobs each held all
5,173, in about 2 MB.

## Homes that filled with old snapshots

In `huge` on 100 peers the median home grew from 1.3 to 2.7 MB, and still had 1.9 after the job. Sorting what homes held
by who held the task showed that live holders' snapshots were level. The growth was those of earlier holders, kept for as
long as the task had run in case the successor was a liar, and long after the task had ended.

| Rule | Median home at each fifth, and 11 s after the end, KB |
|---|---|
| The old holder erases its snapshot after 30 s plus the task's age | 1,255, 1,542, 1,793, 2,724; 1,905 |
| The home does that, and also after two later holders | 1,309, 1,472, 1,807, 2,475; 1,779 |
| **And a certified outcome takes the place of all** | 1,424, 1,549, 1,618, 1,703; 104 |

A successor's plain word that the task has ended would let a liar undo it. So the home checks the certificate, and keeps
it. The same job on 20 peers with no liars lasts 870 s, and the mean home stays between 1.6 and 3.2 MB throughout.

## An idle peer in 200 MiB

The list of 30,000 is about 35 MB of live objects, and it made the young generation grow to 23 MB. Capping that at 4 MB,
leaving no slack in the old one, trimming, and starting both heaps at 8 MB took private memory from 136 to 119 MiB. A cap
of 6 MB with heaps of 16 gave 202 MiB in all, and these give 198.

- One allocation arena and string deduplication together saved 2 to 3 MiB in the peer, and were left out.
- The class archive is 62 MB and nearly all resident, though `javac` is only a seventh of its classes. An archive for
  peers alone was not built.
- Keeping entries of the list as bytes was the next saving; see below.

Adding the two processes' resident sizes counts the archive twice. Taking the larger of each file's counts too little,
since they touch different pages. The benchmark therefore reads the page tables.

## And in 200 MB

We had read the target as MiB, and 199.6 MiB is 209 MB. A real peer now keeps the entries of a list of over 1,024 encoded, and parses
one when it is asked for. Simulated peers share their entries and keep them parsed. The list also goes to disk a megabyte at
a time, where it had been held in memory a second time, and its signatures stay out of the cache.

| Peer and worker together, on different days and machines | Before | After |
|---|---|---|
| In the first five minutes | 209 MB | 203 MB |
| After the next full collection | not recorded | 192 MB |

The three changes were not measured apart.

## New code for hours

`benchmarks/soak.py` keeps eight peers on two cores busy through Python, with about 70 jobs a minute whose code no cache has seen. After ten minutes the compiler's process held 756 MiB, and the largest worker 472 and rising.

- The first guess was that javac keeps soft references. It does not: 40 compilations in one JVM left 8 to 40 MB after a collection, whatever the policy for soft references.
- The trimmer rested 200 times as long as a collection took **by the clock**. At the lowest priority on crowded cores that is many times its CPU time. It now counts CPU time, and the compiler's heap shrinks at once.
  The two changes were only measured together.
- A busy worker lets up to 99% of its old generation stay free, to get a large young one. That share was set once, while little was live, so the heap could grow to about 16 times whatever the caches later held.
  It is now set again every 30 s. With 30 MiB live, the young generation takes 41 MiB and not 183.

A soak of two hours then ran on 780b2913. All 9,629 jobs ended as they should, and threads and open files stayed level.

| Largest process, MiB | Minutes 5–30 | 31–60 | 61–90 | 91–120 |
|---|---|---|---|---|
| peer | 127–167 | 153–197 | 175–223 | 194–223 |
| worker | 330–638 | 576–672 | 598–689 | 600–681 |
| compiler | 205–365 | 196–343 | 186–354 | 180–338 |

- The young generation was a wrong guess for the worker, which grew as before and levelled off by itself. Its cache of input files kept those of ended jobs, up to 257 MiB. They now go with the job's classes, which has a test but no soak.
- **The peer still grows,** by about 7 KB a job. In a histogram after 200 more jobs, its heap had grown by 4 KB for each. Most of that was the cache of checked signatures, which is bounded. The rest was what a keeper holds for each result until it expires.
