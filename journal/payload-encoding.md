# Naming payloads in an encoding

**Problem.** A captured array was copied into every range and task, and a value could take 16 MiB. Large parts had to travel by
hash, with the same names however a job is cut, and be joined by a peer that cannot read them.
[Moving payloads](payloads.md) has the store and the transfer.

## A layer of bytes, below the codec

The first idea was a tag for "this value is a payload". Then `Join`, the keepers and every client would need the grammar to find the
names, payloads would nest, and a reference to an earlier object could cross from one to another. Instead an encoding is a `Rope`:
the same bytes as ever, in pieces, some of which travel by hash. Nothing nests, a join is a concatenation, and reading the payloads
in gives a value that 0.1.0 could have stored.

| Rule | Why |
|---|---|
| Each value over 4 KB is packed by itself, from the inside out | a matrix or a list gives the same payloads in every task that holds it |
| The elements of a large array are payloads of their own, and marked as such | the worker keeps the array decoded, and code that only reads it needs no copy and no new hash |
| Over 16 payloads under 1 MiB in a row are merged | 20,000 rows of 5 KB would otherwise be 20,000 files, and a list of 800 KB in each message |
| No payload is over 4 MiB | a report waits behind one on the worker's pipe, and not behind 256 MiB |

With 64 in place of 16, the task that packs a range of 5 KB values took 44 KB. Pieces are made and hashed only when a report names
them, so a value that stays within a step is never hashed.

## Wide joins

A list that no continuation takes directly passes through a vertex that packs it. `Join` skips that step when the list is small,
which it can tell from the sizes alone, so a join of longs pays for it once in 512 values. Packing every range would have put a step
and its check on the critical path at each level. Inline, a list remembers the ranges that it came from, and so packs to the same
pieces. A wide `allOf` is split into lists of 32 for the same reason.

A listed range holds a table of how each task is pieced together, and each distinct piece once. Holding the tasks' wire forms would
have been simpler, but a range of 1,000 tasks with 5 KB each would then name 1,000 payloads. Equal pieces are found by hash and not by
identity, which differs with what the worker has cached.

## Measured

One peer with 8 slots and no checks, by `WorkersBenchmark`, in single runs at a load of 25 to 35 on 32 cores:

| Job | Time | The same with no data | Largest report | Stored |
|---|---|---|---|---|
| `Blob cap 8000 3000000 5` | 7.3 s | 6.6 s | 26 KB | under 1 MB |
| `Blob tree 256 2000000 200` | 9.2 s | 7.5 s | under 1 KB | 974 MB |
| `Wave 40 20 4000` | 5.7 s | 5.3 s | 81 KB | 48 MB |
| `Lcs 40 4000 true` | 5.3 s, for 30 s of CPU | | 69 KB | 37 MB |
| `MergeSort 12000000` | 1.6 s | | 1 KB | 494 MB |

## Large collections

A list of 100,000 records was encoded and decoded for each task that held it. Sharing the decoded collection would need to know that no task writes to
it, which the code cannot show for a `List`. But its elements mostly cannot change. So 256 or more such elements are encoded by themselves, as an
array of bytes, which the worker hashes once and keeps like any large array, along with what it decodes to. Each task gets a new collection around those.

A check must see the same objects with or without that cache. So the elements share nothing with the rest of the task, a run that is given one crate twice decodes it twice,
and nothing goes in whose decoding runs the job's code. A job that compares objects with `==` gets no crates.

Twenty tasks that hold that list and a map of 10,000 words took 0.95 to 1.08 s of a cold worker's time, and now take 0.22 to 0.24 s, most of it for the first.

## What is left

- A graph of slots is one message, of about 50 bytes a slot.
- A large structure whose small objects hold arrays or collections is encoded again for each task that holds it, and hashed again for each
  that travels. It is stored once.
- A peer fetches all of a task's payloads before a step, even for a range that only splits.
