# The worker process

## The problem

Job code must be killable and away from the peer's keys, yet a peer with its worker should idle in
200 MB, and steps can be as short as a few milliseconds.

Figures are from a shared 32-core AMD EPYC machine at a load average of 30 to 60, with the worker at
the lowest priority. They time `Fib 1` from `ProcessWorkers.run` to its callback.

## One JVM, with a thread for each step

A JVM for each slot would isolate steps from each other, but one worker measured 41 to 44 MB (PSS)
after its first step, and each would compile the job again. Programs are cached by code and inputs,
not by job, so the next job from the same source starts on compiled code.

| Steps run so far | Round trip, median | Worker CPU for each |
|---|---|---|
| first 200 | 270 to 550 us | 350 to 550 us |
| 20,000 to 40,000 | 50 to 146 us | 18 to 43 us |

The first step pays for loading the class-file library: 410 to 600 ms of CPU, and 220 to 300 ms once
the worker was given the peer's class archive.

## Who is to blame

With a shared heap, the thread that runs out of memory need not be the hog. Catching the error there
would blame an innocent step, and leave the JVM in doubt. So the worker exits, and each step that
it was running goes again alone in a process of its own. Only one that kills that too reports
trouble. This also hides a worker that was killed from outside. The cost is that those steps run one
after another, while new ones go to a fresh shared worker.

A cancelled step inside one long library call never reaches the meter. After a second of its own CPU
time the worker exits. Wall time would not do, since a low-priority worker can wait long for a core.

## Carrying on

After a report the worker goes on without asking, with the begun task or the next of its frontier. The peer sends a
message only to cancel or pause it. [goodput.md](goodput.md) has what waiting for an answer cost.

## A new worker's first job

The slowest one-task jobs on a new grid were those that met a worker which had never loaded a job, as host and then
as checker. A worker now loads a tiny job of its own as it starts. On 16 Zen 3 cores the command line's 90th percentile
went from 1.28 s to 0.99 s, and its median stayed at 0.80 s. A later run, beside other work, gave 1.16 s and 0.88 s. A volunteer's worker starts with its first step, and gains nothing.
That went when each researcher got a worker: see [cheap starts](cheap-starts.md).

## Inputs

The worker asks for one 1 MiB chunk at a time. Pushing a 256 MiB input would hold it all in the
peer's heap, and queue other steps' messages behind it.

Once seccomp was on, the test with a 3 MiB input lost its worker. `BufferedInputStream` calls
`available()` during a long read, which is an `ioctl` on a pipe, so only large frames failed. The
worker's stream now answers that itself.
