# Spreading bytes like a swarm

**Problem.** In the simulator, large inputs left most of 400 peers idle for twelve minutes. [The first design](blob-crowds.md) asked for chunks in order, and a source served three
peers at a time. So a peer could give only to those behind it, and two thirds of a tree are leaves, whose uplinks stood idle. After 4 s an asker insisted and was served anyway,
which piled the crowd back onto its first holders. On a fleet, a fifth of the served bytes were also thrown away.

**The limit.** Every peer has to send as much as it gets, so the best time is one line's, and needs every uplink busy.

**Measure.** `Swarm`, in the simulator's tests: whole peers on lines of 50 Mbit/s in 12 campuses, who know only the first holders. Each row is one seed.

| Peers, holders, bytes | One line | Design | Median | 90% | Last | Thrown away | Copies into each campus |
|---|---|---|---|---|---|---|---|
| 300, 8, one file of 64 MiB | 10.7 s | in order | 88 s | 92 s | 93 s | 3.6% | not counted |
| 300, 8, 256 files of 256 KiB | 10.7 s | in order, a crowd for each file | over 189 s | | | 7% | not counted |
| the same | | rarest first, before importers divided the chunks | 14.2 s | 16.8 s | 23.9 s | 0 | 16 |
| 1,000, 8, 1,024 files of 256 KiB | 43 s | **as built** | 56 s | **72 s** | 79 s | 0.003% | 1.19 |
| 1,000, 1, one file of 256 MiB | 43 s | as built | 61 s | **72 s** | 92 s | 0 | 1.08 |
| 1,000, 8, 1,024 files, 32 at a time in order | 43 s | as built | 77 s | 91 s | 101 s | 0.005% | 1.29 |

The target for 90% was 74 s. The last row misses it: a short read-ahead leaves neighbours few chunks to differ in.

**On real sockets.** `scripts/bench-crowd` sends 64 MiB from one process to 31, each behind 20 Mbit/s, where one line takes 27 s. In order, the median was 117 s and so was the last.
Now they are 40 and 44 s. Each is one run, on three busy cores. So the slowness is real; the full stall needs more peers than one machine holds.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| How a source knows that its line is full | receipts, only in a crowd, mostly inside the next request | The transport's queue does not show what kernels, routers and relays hold. A fixed number of turns is wrong for every speed but one |
| When it is full | it says "busy" | A queue at the source looks like silence to the asker, who then asks elsewhere, and both copies come |
| Telling what one has | each answer lists what was stored since the asker's cursor; an idle asker polls | Bitmaps need a shared numbering, which peers that read different files of a job lack. Subscriptions need repair when a message is lost |
| What a crowd forms around | all files of a job | Each file: the second row above |
| Crossing between campuses | four importers, appointed by the one holder that all choose, divide the chunks by hash | "Not from afar if a neighbour has it" alone gave 16 copies in a campus of 25, and 55 in one of 100: all are at the same frontier, and fetch it at once |

## What each step gave

| Step | Case | 90% before, after | Copies into a campus |
|---|---|---|---|
| Importers alone go afar | 200 peers, 256 MiB | 76 s | 3.8 |
| First copies go before repeats | 120 peers, 128 MiB | 28 s, where one line takes 21 | 2.0 |
| Importers divide the chunks | the same | 28, 30 s | 2.0, 1.06 |
| Neighbours keep a place for importers, and ask them first | 480 peers, 96 MiB | 29.0, 28.1 s | 1.30, 1.23 |
| An asker with four parts or fewer under way goes first | 320 peers, 96 MiB | 29.1, 26.7 s | 1.61, 1.21 |
| The asker's queue is 400 ms, not 800 (500 was kept) | the same | 26.7, 26.3 s | |
| The source's queue is 500 ms, not 250 (not kept) | the same | 26.7, 28.6 s | |

Without the last three that were kept, the 1,000 took 86 s. Crossing once costs time: about a fifth, against the third row of the first table.

**Wrong guesses.** For two rounds of tuning the importers were thought to divide the chunks. A count by kind of source showed that the flag was never read.
And slow campuses were blamed on their importers' full uplinks, when those were half idle: hardly anyone had been told of them.

## What is left

These were measured before the last steps.

- A small file on slow lines is bound by hops: 5 MiB reach 300 peers at 5 Mbit/s in 23 s, where a line takes 8, and 5% is thrown away.
- Peers that each want another sixteenth of a job's files seldom meet those who want the same, and the holders serve nearly half.
- Peers behind NAT cannot serve each other, so the lines that can be dialled bound the time.
- A liar in one's own campus that serves just enough can keep a peer from asking afar, and so slow it. `SwarmTest` has five cruder lies.
