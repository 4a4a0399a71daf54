# Fetching only what a step reads

**Problem.** Every peer fetched all of a job's inputs before its first task, and its worker held them all. One took 126 MB to run five tasks of 3 MB.
In [the simulated fleet](fleet-baseline.md), waiting for files took 12 to 20% of the cores.

## What happens at a missing chunk

| Option | Why not, or why |
|---|---|
| Tasks declare what they read | Every author must learn it, and a read that follows from the data cannot be declared |
| End the step, fetch, and run it again | A scan of n chunks runs n times |
| **Block the worker's thread, and free the slot** | Chosen. The scheduler already pauses steps, and the worker's clock already leaves out waits |

The worker is never told "missing". Job code can catch anything that the meter has not recorded, so an error from a read could have become a value.
The peer cancels the step instead, and reports trouble. Initialisers belong to no step, so each step that waits for them makes their reads as its own.

## Chunks are too coarse

A task of the fleet reads 1 MB for five minutes of CPU, which is 3 KB for a task of one second. A chunk of 256 KiB would be 80 times that (arithmetic).
Chunks of 4 KiB would make 8 GiB two million files. So each chunk has a second hash, the root of a Merkle tree of 512-byte blocks, and a keeper serves a range with its proof.

Two hashes can disagree. A submitter and one keeper could then give the readers of a range other bytes than the readers of the chunk, and honest peers would convict
each other. Failing the task is no cure, since only some would fail. So a worker checks each whole chunk against its block root, and a mismatch gives no outcome at all.
The price is that submitters and workers hash everything twice.

A range costs a round trip, so a step that asks more often than every 20 ms gets whole chunks, and so does a chunk whose ranges have cost its size.

| `fleet --duration 5m --without drain` | Fetched over read | Cores waiting for files |
|---|---|---|
| 200 peers, seed 1 | 1.35 | 1.2% |
| 400 peers, seed 2 | 1.97 | 1.7% |

**The target of 1.2 is missed there.** On a quiet grid it is met for tasks that read 33 and 100 KB (`InputsOnDemandTest`), though keepers count in that and have most chunks already.
The rest was not traced. Each new segment costs a page of 2.4 KB, and a range that waits 1.5 s twice falls back to the chunk, which full lines make likelier.
The waits are not this change's gain alone: crews and the swarm came in between, and a step whose slot is free does not count as waiting.

## Real processes

`benchmarks/job_inputs.py`, 16 peers on 16 quiet cores, three new grids for each release, in turn. Times include a command's start, about 0.7 s. The new one also has the merged store and the swarm.

| Seconds, or MB at the peak | 0.3.0 | Now |
|---|---|---|
| 40 files of 3 MB: the run | 4.5 to 6.1 | 2.2 to 2.9 |
| The same job again | 0.8 to 1.0 | 0.8 to 1.9 |
| The largest peer, and worker | 460 to 533, and 323 to 403 | 247 to 255, and 183 to 185 |
| k-means over 126 MB of doubles, 20 rounds: first run, second, and one core | | 6.6 to 8.7, 4.6 to 6.8, and 6.2 to 7.7 |
| The same over text that each round parses, one grid | | 12.5, 11.1, and 37.8 |

**k-means misses its 0.35 of 16 cores:** it has 0.06 to 0.09, or 0.19 to 0.21 with the parsing. A round is 32 tasks of under 10 ms and takes over 200 ms. Thieves do not prefer tasks
whose chunks they have, since nobody knows what a task reads before it runs, and a checker is not told what its host read. [A guess by position came later](moving-less.md), with new figures for this and for memory.

**Memory is not level.** On three peers, ten times the input (600 MB) raised the peaks from 251 to 451 MB for a peer, and from 219 to 426 for a worker. The worker's caches are bounded, and a young generation
that grows while steps allocate would explain it. That was not confirmed. Mapping the files would save the copies.
