# Tasks that need much memory, and what a worker costs

Figures are single runs of `WorkersBenchmark`, at a load of 25 to 45 on 32 cores.

## Running out

**Problem.** All steps shared one heap. A task that did not fit killed the worker, its neighbours ran again one by one behind it,
and the job's next task did the same. Tasks that fit alone killed each other. A small job beside `Mem 8 2300 200` took 8 s.

The worker still exits when it runs out. Catching the error would name the task, but a JDK class whose initialiser it struck would
stay broken, and another step could then sign a failure that no other peer sees. So each step says beforehand how much its task may
hold: what that call has allocated, or all that the heap holds if that is less. Tiny tasks never reach the threshold, however much
garbage they make.

| Design | Longest delay of a 25 ms job beside `Mem 8 2300 200` |
|---|---|
| After a death, try the hungriest jobs alone in a second worker, and start all else again at once | 2.7 s |
| **Also move a task there when it has a sixteenth of a heap that is half full** | 0.34 to 0.47 s |

We had guessed that the restart was the delay. But the job was already ten times slower before the death, stopped by the full
collections of a heap that was growing to its cap. A move loses that task's work so far, once for each job and peer.

A trial measures one step alone, and the job then runs with as many neighbours as fit. After another death its need doubles.
`Mem 8 600 200` on 4 slots dies once, and goes on two at a time. The second worker gives its young generation a thirty-second of the
heap. With the usual sizing a task of 1,500 MiB did not always fit in 2,048, and now one of 1,900 does.

What is left: a job has one need, so a few large tasks hold back its small ones. The two workers may each take `memory_mb`, though
the shared one sheds hungry tasks at half of that.

## Collections

Four steps of `Fib 35` used 10.2 s of CPU, where one used 2.4 s. We guessed the 5 MB young generation, and 160 MB gave 7.7 s. It was
the card table, whose lines all steps wrote to. `UseCondCardMark` gave 4.2 s.

The young generation did matter for time that the steps do not see. With one step, over `Funnel 30 1000 1 true 1` and `Fib 33`:

| Young generation | 5 MB | 16 MB | 32 MB | **64 MB** | 128 MB |
|---|---|---|---|---|---|
| Young collections | 3,857 | 1,314 | 575 | 313 | 178 |
| Their time | 1.70 s | 0.63 s | 0.41 s | 0.24 s | 0.18 s |

A fixed size would be touched by the warm-up and stay in an idle peer's memory. `Nursery` grows it once steps have allocated 128 MB,
and gives it back within a minute of their stopping.

## Loading and compiling

The rewriter's profile is flat: it is slow because it is interpreted. The CPU time to load `Blob`, as a new worker's first job:

| Warm-up | Time | With compiling after 30 calls, not 200 |
|---|---|---|
| a job of ten lines, once | 144 to 163 ms | |
| **a job with loops, lambdas, arrays and streams, in the class archive too** | 110 ms | **74 ms** |
| the same, 4 times | 78 ms | 55 ms |
| the same, 12 times | 44 ms | 30 ms |

Eight rounds were tried in the product, and taken out again: they cost each new worker 1.4 s more of CPU, and an idle one 6 MB.
Compiling early costs 0.5 s and 6 MB, and also serves the jobs that follow. Smaller jobs load in 12 to 45 ms. A peer hides some of
that by loading a job as soon as it expects its tasks.

Over six jobs the optimising compiler worked for 4.5 s, two thirds of it on the loader. One method of the rewriter took 0.8 s, while
the job's own loop waited in the queue. Kept off the loader, it worked for 2.1 s, of which the jobs' own code was 0.4 s.
