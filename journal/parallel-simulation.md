# Simulating 30,000 peers on many threads

**Problem.** `campus` had never finished at 30,000 peers: one simulated second took about 30 s, and a run is about 300 of
them. One seed must still give one trace. Timings here are from a shared 32-core EPYC VM with a load average of 25 to 50,
unless they say otherwise. The finished runs are in [the figures of 0.1.0](release-0.1.0-figures.md#scale).

The lanes were [rebuilt for `fleet`](faster-simulator.md).

## Options

| 10,000 peers, the first 15 simulated seconds | Wall time |
|---|---|
| one thread (cf2f8d8) | 167 s |
| the same with transparent huge pages, and a profiler | 153 s |
| **40 lanes on 10 threads, with huge pages and a profiler** | 28 s |

The two one-thread runs shared the machine with more other work than the third, so the gain is somewhat overstated.

Removing hot spots was the first idea, and the profile ruled it out. Of 4,970 CPU-seconds at 30,000 peers, garbage
collection took 19%, and no method of ours took more than 4.1%. The top leaves are the first reads of hash maps: each
event belongs to a peer that has left the cache. `Stealing.changed`, which recounts a peer's work after nearly every
event, is the largest sum at 18%. It was left alone, since all of it would give less than two more threads do.

## Lanes

The earlier plan was one thread for each campus, with the 5 ms between campuses as the look-ahead. But twelve parts keep
eight or ten threads busy for two rounds. The 1 ms inside a campus is look-ahead enough, as a full grid of 30,000 has
3,000 events in it. So machines are dealt to 40 lanes whatever their campus. The campus plan was not built.

A lane reads other lanes' mail in a fixed order, so the trace depends on the number of lanes and not on the threads.
Everything that peers shared had to be dealt with:

| Shared | Now |
|---|---|
| faults, researchers, the books, the log | run between windows, on one thread |
| the far end of a handshake | is told a window later |
| the cache of verified signatures | gone: a simulated signature is a few multiplications |
| verified credentials | one concurrent map, since a hit and a miss give the same answer |
| member lists' storage | one for each lane. A shared subtree may name other witnesses, so one cache for all threads would make message sizes depend on a race |

The run of 30,000 gave one trace on two machines, with 7 and 8 threads.
Small worlds keep one lane and their exact traces, so tests may still reach into any machine at any time.

**The price.** There are 1,000 barriers in a simulated second, and each waits for the slowest thread. At a load average
of 50, 1,000 peers on three threads took 252 s. Windows with under ten events now stay on one thread.
`wait_for_work_s` needs all peers' events in one order, and is not measured in lanes.

## A wrong guess about memory

600 liars times 30,000 copies of each proof looked like 18 GB. Only about 230 are ever convicted, since many kinds of lie
cannot be proved. After 28 simulated seconds the live heap was 6.7 GB, and it was 13 GB after 110.

## What the first long runs found

**A board's notices grew with the square of its children.** Two honest peers of 30,000 sent up to 4,650 notices a second,
which is all that a modelled thread can. A root's 32 children report every 150 ms, and each report's names were dealt
among all who wanted any. The search scenarios never showed it, as their demand lasts only a second or two. A board now
deals to as many children as a budget of 1,000 notices a second allows, and to at least one.

| `burst-scarce`, 30,000 peers | Busiest peer, messages/s | Wait, p99 | Wait, worst | With all troubles at once |
|---|---|---|---|---|
| before | 1,798 | 1.23 to 1.40 s | 1.83 s | 1.99 s |
| **paced** | 939 | 1.22 to 1.40 s | 1.90 s | 2.29 s |

**Homes kept finished work.** Only a snapshot's writer can erase it, and a holder that handed over to a backup never did.
One job of 20 million tasks on 100 peers left 118 MB of such snapshots for 20 minutes.

| Option | Verdict |
|---|---|
| A finished holder erases everyone's snapshots of its task | any liar could then erase them. Not built |
| The old holder erases its own after 30 s | 2.9 MB were left. But if the successor lies and stores nothing, the next backup may come later than that and find nothing |
| **After 30 s plus the task's age** | by then the next backup is due. Old snapshots of a long job stay for minutes |

What still grows with finished work is orphans' notes, of 1 KB each: every hand-over leaves about seven at three homes.
The job of 50 million tasks on 100 peers left 37 MB of them and of abandoned loans' snapshots, which expire after 20 minutes.

**Proofs of lies grow with the grid,** as the member list does: everyone hears of every conviction. With 2% of the peers
starting to lie within 70 s, they took 1.4 KB/s of each peer at 1,000 peers, 3.4 at 10,000 and 21 at 30,000, in one
ten-second sample each. At 30,000 a peer fetched six proofs a second for about three new convictions.
Leases, checks and snapshots stayed level, and snapshots are half of a busy peer's bytes.

**One lying board can load its children.** At 10,000 peers, 16 honest peers each had 2,400 messages a second and 4,000
links, with offers from all over the grid. Without liars nobody had over 1,900 messages or 240 links. The 16 match the
children of one root, and a lying board names its acquaintances as idle; that the root was a liar was not checked. [Fixed later](bugs/lying-board-aims-a-crowd.md).

**A liar held two jobs for minutes.** On 10,000 peers (8e819c0, seed 1) the last job ended at 1,192 s, and all but two by
330 s. A dump of every loan at 390 and 450 s showed the same in both: the last open task was lent, as adopted, to one
`FALSE_HINTS` liar, after up to three backups. A step of 20 to 30 s below it ran as an orphan, on another peer each time.
The task's ancestors were being handed over about once a minute. The guess is that a backup is lost in those hand-overs
before its step and check can end. Not confirmed, and not fixed.

**Whole-run goodput is a poor measure of scale.** That one liar made it 0.047, where two earlier builds had 0.182 and 0.155
on the same seed. While the grid was full, all three had 0.492 or 0.493.

## The model had drifted

It still cut steps at 25 ms and ranges 32 ways after the engine had moved to 170 ms and 8 ways. Both now read `Cuts`.
The job of 50 million tasks went from 10.6 million steps to 2.7 million.
