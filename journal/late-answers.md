# Late answers on starved cores

## The problem

`audit local` failed in CI with 17 answers of 12 to 20 s, where ten are promised. The same commit had passed on the same 32 virtual cores half an hour before.

| | Passed | Failed |
|---|---|---|
| Cores that counted as busy | 12 | 23, and 29 at the worst times |
| The longest-lived peer's messages a second; its steps' cores | 170; 0.6 | 130; 0.4 |
| Stalls of a peer's thread, by its own count | 0 | 37 |
| A command's submission: median, slowest | 0.8 s, 2.3 s | 6.2 s, 20.2 s |

So the grid had not run away: it did less, on twice the cores. Nothing was left from earlier steps, since the machine was 5% busy as the peers started. The audit's own thread was hardly ever late, and some cores were always idle.
That points to a host that gave the virtual cores little time, but the record could not show it. It now has the share that the host took.

On eight real cores the same answers were late, by up to 18.6 s. That run used 1,210 s of CPU in 467 workers, 930 s in peers and 180 s in rewriters. Two parts of a submission cost much:

| | CPU | Mostly |
|---|---|---|
| `quarry submit`, with the job in the cache | 1.6 s | 40% the JVM's compiler, 20% TLS, 10% reading the options |
| The first submission over HTTP after a start or five idle minutes | 2.0 s | 1.5 s in the process that starts the job, which checked and rewrote its classes again |

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| The starter asks the compiling process for the rewritten classes, which keeps them in the user's cache | first answer over HTTP for known code, on four and three peers | 1.20 to 1.50 s | 0.60 to 0.66 s |
| | the starter's CPU | 1.36 to 1.78 s | 0.46 to 0.55 s |
| | the same for code that is new to the machine, once each | not measured | 1.7 s |
| Commands have one compiler thread, which compiles four times later | CPU of `submit`, median of seven | 1.59 s | 1.24 s, with the smaller inlining below |
| The rehearsal also serves HTTP | the peer's CPU for its first submission | 0.22 to 0.28 s | the same |

The starter runs job code, so it must never write that cache: `quarry run` loads from it without confinement.

On eight cores the next two runs' slowest answers were 9.4 and 5.5 s. Those runs also had a session of their own and no build beside them, so only part of that is the changes'.

## What was not kept

- **Less inlining in commands** (`C1MaxInlineSize=10`) was part of the figure above. It cost a sweep of 300,000 rows 7 to 30% more CPU, and was taken out. Without it, a like pair of flags gave 1.50 s against 1.87.
- **An archive that is linked ahead of time** saved 0.13 s more. It fits no JVM with the agent, so commands would need an archive of their own, of 90 MB.
- **"Busy" when preparing takes over 6 s** would keep the ten seconds over HTTP. It was not built: a slow laptop would get an error in place of an ID, and no such rule can bound a command's own start.
- **A session of its own for each worker,** so that `nice` also counts against other sessions. It would help where cores are shared within the machine. A host shares them by virtual core, whatever the priorities.

## What stands in the way

A command needs about 0.8 s on one thread, and a cold peer 0.6 s. A machine that is twelve times slower than usual still breaks the ten seconds. The promise excepts starts of over 6 s, and the audit does not.

A wrong guess was that huge pages had filled the cores. On this virtual machine a fresh one costs 3.4 ms for each MB, against 0.7 for small pages, but a worker has only about 18 MB of them.

## 2.7 jobs a second from Python

One researcher, 54 jobs of each kind, eight peers with little else to do. None was refused.

| Job | Saved: median, slowest | Ended | CPU for each in the starter; the gateway |
|---|---|---|---|
| `Queens.java 8` | 0.05 s, 0.17 s | 0.09 s, 0.35 s | 8 ms; 91 ms |
| the same in C | 0.09 s, 0.18 s | 0.13 s, 0.24 s | 36 ms; 58 ms |
| a Python function | 0.17 s, 0.25 s | 0.47 s, 0.73 s | 119 ms; 59 ms |

There is one starter, so a peer takes at most about eight Python functions a second. Use `map` for more.
