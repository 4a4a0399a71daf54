# Moving fewer bytes

**Problem.** [A tree of 20 MB values](copies-of-a-byte.md) took over ten seconds on 16 cores. It sent 5 GB and stored 12, where 16 whole subtrees would send 0.9 and store 2.1 (arithmetic).
[k-means](inputs-on-demand.md) came to fetch nearly all of its input at every peer. **The aims of 3 s, 6 ns a byte and 0.35 of the cores are still missed.**

`benchmarks/job_inputs.py`, 16 peers on 16 idle cores of an AMD EPYC, f = 1, on three new grids unless fewer figures are given. Times include a command's start. Changes were measured in two groups, not singly.

| | Before | Files, cuts, batches and the small pool | Also lending by bytes, and frames off the heap |
|---|---|---|---|
| `carry:128:20:20000000`, second run, s | 13.1, 13.3, 15.2; later 17.0, 11.5, 10.0 | 5.7, 6.7, 5.8 | 5.9, 5.0, 5.2 |
| first run on a new grid | 23.6, 11.3, 11.3 | 8.0, 7.8, 9.2 | not run |
| third run, with over 16 GB on the one disk | 13.6, 17.3, 10.7 | 11.3, 6.1, 11.9 | not run |
| GB sent in the second run | 4.9 to 5.4 | 2.4 to 3.6 | 2.7 to 3.0 |
| the largest peer then, MB | 343 to 421 | 365 to 418 | 197 to 202 |
| `kmeans:bin`, first run, s; one core takes 8 | 6.1, 6.5, 5.9 | 6.3, 5.8, 5.3 | 5.8, 5.9 |
| second run | 3.6, 3.8, 3.6 | 3.2, 2.5, 2.6 | 2.4, 2.9 |
| `kmeans:csv`, first and second run; one core takes 38 | 12.5, 11.1, measured earlier | | 10.9, 7.2 |

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| How a worker gets bytes | It reads the file, and checks each chunk's CRC before it decodes any of it | A mapping saves one copy in the cache, but a failing disk would kill the worker. One CRC for the file would let rot fail a task before it is noticed |
| What it may read | Any payload by name, with no listing. Drafts have random names | Passing descriptors needs a socket, which the confinement denies |
| Cuts | Once a value's size is known, a narrow fork stays uncut for 10 ms a MB | The first wave of cuts comes before any size is known. Starting the job again with shallow cuts was not built |
| A join's checker | Gets the steps that made the inputs in the same batch, and waits for them | Folding them into the parent's check would put the checks of all levels in a row |
| Which inputs a task reads | Those that its position in the join read before | Authors would have to declare them, or holders be believed |
| Checkers of a job with large inputs | A random pool of three | Preferring who has the chunks would let a checker raise its odds by fetching them. The price is that hosts meet fewer checkers |

In 20 simulated rounds of 32 uneven tasks, a position went to 10.5 peers. The preference alone gave 9.6, since ranges were lent whole and each lender had few tasks to choose from.
With the round's holder dealing all of them it is 5.7.

## Wrong guesses

- Large frames were thought to wait outside the heap. Protobuf copies a direct buffer when it wraps one, so they did not. Mending that halved the peers' memory, and not their CPU.
- I blamed the page cache for the peers' time. Writing 8 GB takes `dd` 3.3 s of CPU there. Of the peers' 46 s, their own thread has 21, the workers' pipes and hashing 11, files and hashing 9, and collection 3.
- Not syncing spent values broke the rule that what has lived some seconds outlives a power cut, and was taken out.
- A worker's growth with its input was blamed on old garbage, and collecting that sooner gained nothing. Its young generation was sized from a stale figure, up to twice too large.

## What is left

- A moved byte still costs the peers 11 to 13 ns in this job, as before, and 7 to 8.5 of that is the peer's thread with all its other work. One fetch of 256 MB costs 5.6 to 6.2 ns at both ends (`scripts/bench-payloads`, on a busy Xeon).
  Bulk still goes through protobuf, Netty and TLS on that thread, 16 KB at a time and without the optimising compiler. A connection of its own is the next step.
- On two peers, inputs of 135 and 1,350 MB gave peaks of 175 and 215 MB for a peer, and 239 and 305 for a worker, in one run. Before, 60 and 600 MB gave 251 and 451, and 219 and 426.
- One pass over a chunk by ranges used to fetch it whole as well. Mending that took the fleet of 200 only from 1.35 to 1.31 bytes fetched for each read, with other changes between. For a read of 3 KB, whole blocks and the proof alone make about 1.27 (arithmetic).
