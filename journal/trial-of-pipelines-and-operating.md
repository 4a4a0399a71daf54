# A trial of pipelines, added rows and the operator's commands

A tester who wrote none of the code used the Linux archive outside the checkout, and wrote each job from the manual. The grid had eight peers of one slot on loopback, on overloaded cores.
One of six peers was killed about every 40 s, and started again 3 to 12 s later. The eighth was the lab's liar. It changed its lie every 40 s, and was pardoned each time.

The researcher's part ran twice: at `1deedbe3`, with 10 kills and 1,318 lies, and with the fixes below, with 9 kills and 1,425 lies. **No value was wrong, and no saved job was lost.**
Every first draft ran. On so small a grid a submission is busy while any peer is down, so the scripts repeated those.

## What ran

| Trial | Compared with | Result |
|---|---|---|
| Python: tasks that start tasks, a folder with a package and an input, tail calls, `map` of a function with arrays both ways | CPython 3.11 | equal |
| C in subfolders and C++, with arguments, standard input, inputs, written files and exit status | gcc | equal |
| The same in Rust | the expected text | equal |
| A simulation of 27 segments | gcc | equal. Its percentage rose with the segments, and rework was 15% |
| Chains and diamonds of unfinished jobs, from the command, HTTP and Python, with values of 3 million numbers | Python | equal |
| A first stage that fails, is cancelled or is stopped; a waiting job that is resumed; retries with a key after the first stage's end | the manual | as it says |
| Six of a waiting job's eight keepers destroyed, two at a time, while the honest peers were paused | Python | it went on waiting, and then gave the right value |
| Sweeps in Java (12 kinds of value), Python and C: rows added, changed, reordered, repeated and failed; a killed command; changed code, input and shared argument | every row, computed anew | equal, with the expected number of rows kept |
| 2 rows added to 16 | `profile` | 3.9 s of work, after 28.5 s |
| 100,000 rows reversed, with 199 dropped and 500 added | Python | 99,801 kept, and all right |
| Python reading 200 rows of 50,000 numbers | `tracemalloc` | a peak of 4 MB |
| `replay --row` of a failed, a kept and a missing row | | the value, or the line. C gives the functions, with no line |
| `stop` under kills, of a stranded job, of an ended job, and after `rotate` | the manual | as it says. Another cooperative's folder and a member's profile are refused |
| `list --all`, also with half the peers dead; `alarms`; the page in Chromium | the faults | right. A reason's control characters and markup are harmless |

`profile` was compared with `/proc` on the same grid without faults, in one run each:

| CPU seconds | `total_cpu_s` | The workers' threads that run steps | The whole workers |
|---|---|---|---|
| Python, 48 tasks, on mostly cold workers | 79.9 | 76.5 | 111.6 |
| C, a sweep of 24 | 40.7 | 41.5 | 46.4 |
| `Score 6 5 -` | 10.0 | 10.6 | 19.4 |

The rest is nearly all the JVM's compilers. In the middle of the Python job, `status` said 50.7 against 51.0.

## What was mended

- **The lab's liar could not draw a coworker among ordinary peers.** `status` often said that a job's keeper found only one member with its runtime, on a grid where all had it. I first suspected the census.
  But that keeper was the liar: the lab wrapped its network in lambdas, which passed on only `send`, so it took its own protocol for 0. Earlier audits therefore had liars that could not draw checkers,
  and the lab's fleets ran without the allowances for slow links. `Network.sendingBy` keeps the rest of a network.
- **A sweep ran all its rows again if its `--input-result` had ended since.** A row's hash had the inputs' tree, which names an unfinished job by its ID and a finished one by its bytes.
  Keeping the first form would have tied the new sweep to that job's retention. So the hash now has the files' tree and the results' IDs. The price is that an equal value from another job counts as a change.
- **Python could not reduce what it had mapped.** A `Sweep` was refused as an input. By its ID it was taken, but its rows came with their arrays and tuples still encoded.
- **The owner was not always told of the operator's stop.** Partial results and `sweep --json` lacked the keys, and Python's `CancelledError` had no reason.

## What is left

- A copy of the operator's folder from before a rotation can still stop a job, as it can act as any earlier member.
- Release 0.5.0 does not verify the export of a job that the operator stopped: "its text differs from what was signed". It verified that of a finished job.
- A program in C is saved with an `--input-result`, waits for it, and fails only where it reads it.
- A Java job that reads a Python function's result gets its encoded form.
- `profile` counts the wait for another job's result as "the rest", and much of the time that is lost to faults too.

Not run: Fortran, PicoSAT and MiniSat, a pipeline that outlasts its first stage's retention, hundreds of running jobs, `profile` against `/proc` under faults, and other systems than Linux.
