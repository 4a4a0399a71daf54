# What a fresh job costs a worker

On 8 peers with a mix of short jobs, the workers' compilers took an eighth as much CPU as the steps. The guess was that each job's code is
compiled anew in every worker.

## Where it went

The compilers' logs of `real-calm` on 8 peers, as shares of the optimising compiler's time, which was 55 of the compilers' 71 s:

| Code | Share |
|---|---|
| the engine and the codec | 48% |
| `BigInteger`, for one kind of job | 18% |
| the jobs' own code | 12% |
| the rest of the JDK, mostly on the loader's behalf | 22% |

So the guess was wrong. The engine was compiled as a few huge methods, with a job's `run` inlined, and again when the next job took a new branch.
Checking, rewriting and loading a job takes 25 to 35 ms, the first one 0.4 s, and collections were 1% of the steps' time.

## Options

One JVM with a worker's flags loads and runs 16 short jobs in turn, cut often. Another runs four jobs of tiny tasks or large captures, where the
engine's own speed is all there is. CPU seconds of all threads, one or two runs each, at a load of 65 on 32 cores; differences under 10% are noise.

| Flags | 16 jobs | of which optimising | Tiny tasks | of which steps |
|---|---|---|---|---|
| as they were | 21.5 | 9.4 | 12.4 | 6.3 |
| the engine is never optimised | 17.5 | 5.1 | 15.8 | 13.3 |
| the engine's thresholds are 100 times higher | 18.2 | 4.5 | 16.1 | 10.8 |
| nothing of the engine is inlined | 21.3 | 7.6 | 10.8 | 8.0 |
| any method needs 100,000 calls, not 5,000 | 18.2 | 5.6 | 11.5 | 6.5 |
| the engine is cut at 35 methods, and at a job's `run` | 19.0 | 6.9 | 9.3 | 5.5 |
| **the last two** | 17.1 | 4.3 | 8.7 | 5.3 |
| later, and smaller inlining limits everywhere | 15.7 | 2.7 | 9.0 | 6.0 |

The last row wins here, but it would hold back every job's hot code for good, to save a second or two once in a worker's life. It was not tried on long jobs.

Against the code of before the labels, in three runs each, the 16 jobs went from 18.4 to 15.9 s: optimising fell from 8.0 to 4.2 s, and steps rose from 8.7 to 9.9 s,
since they wait longer for it. The tiny tasks went from 9.5 to 6.4 s.

In `real-calm` on 8 peers, with one run each side by side at a load of 170, optimising fell from 43 to 22 s, steps rose from 369 to 383 s, and the workers'
whole time fell from 448 to 439 s. That is 2%, and within the noise of one run. The labels are in the second run too. Goodput means nothing at that load, and
has not been measured on an idle machine.

The quick compiler's 2 s for each worker is mostly the loader, and is paid once. An AOT cache was not tried again: [it crashed](goodput.md) this JDK.
