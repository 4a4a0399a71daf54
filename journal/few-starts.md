# Few starts

**The problem.** Since 0.5.0 two researchers never share a JVM, and a start cost 2.6 to 3.8 core-seconds. Stealing and the draw of checkers spread even a job of four tasks over several peers.
So `real` fell from 0.47 to 0.34, 30 researchers stalled eight peers at 5% load, and with 200 no job ended. [The rules](../docs/protocol/stealing.md#few-starts) are in the manual.

Every figure is one run unless seeds are given. Real runs had eight cores of a machine whose other cores were overloaded.

## The simulator first

`SimTenants` gives each researcher a worker on each machine. A start takes a core, and steps lose that time if none is free. With 3 s for a start and 0.5.0's scheduling, on two seeds:

| | Simulated | Real processes |
|---|---|---|
| `real-calm` on 8 peers: goodput; starts | 0.25, 0.26; 71, 64 | 0.247; 74 |
| the same with free starts | 0.38, 0.38 | 0.385 |
| 30 researchers: starts; median small job | 240, 242; 24 s, 28 s | 243; 50 s |
| 200 researchers: the last end | 507 s, 468 s | none in 220 s |

The whole policy is measured in starts, so with free starts it does nothing: four seeds of `chaos-all` kept their traces. The price is that most simulated tests never run it. `FewStartsTest`, `fleet` and `lab predict` do.

## What each part gains

Real processes, eight peers of one slot, every answer checked.

| | 0.5.0 | Few starts alone | With cheap starts | And roots taken one at a time |
|---|---|---|---|---|
| 30 researchers: median small job; starts | 50 s; 243 | 1.39 s; 98 | 0.53 s; 94 | |
| 200 researchers: last end; starts | none in 220 s; 427 | 239 s; 471 | 197 of 200 in 120 s; 489 | 72 s; 438 |
| the same jobs from one researcher | 78 s | | 63 s | |
| a volunteer's memory in the crowd | 2,000 MB | 815 MB | 636 MB | 597 MB |
| `real-calm`: goodput; median slowdown | 0.247; 12.3 | 0.290; 8.4 | 0.305; 6.6 | |

The first two columns are from an earlier script with the same load, and the second had three workers on a peer, and a spare beside them. The least possible in the crowd is 400 starts.

**Few starts gain nothing on `real`, once starts are cheap.** On 16 quiet cores and three seeds, cheap starts alone gave 0.353, 0.345 and 0.350, with median slowdowns of 7.5, 5.8 and 6.1. Both together gave 0.322, 0.372 and 0.330, with 7.0, 5.5 and 7.0.
The target is 0.47 and 2.

## What is left

`real-calm` on eight peers, with both changes, in core-seconds between the first job and the last end. Threads were read from `/proc` each second, and add up to 7% more than the 557 that the cores had.

| The plain programs | 190 |
|---|---|
| First runs; checks | 206; 190 |
| Repeated or abandoned | 8 |
| The peers' own threads | 90 |
| The peers' compiler and collector | 21 |
| The workers' compilers | 46, of which the optimising one 32 |
| The workers' JVMs starting, loading and collecting | 28 |
| The lab | 6 |

Starts are a twentieth. The peers' own processes are a fifth, and the workers' compilers, which compile a job anew on each peer, a twelfth.

Four peers' CPU time was sampled for 35 s of another such run, on overloaded cores: 3,202 samples, 81% of them on the peer's own thread. No part is large.

| Within | Share |
|---|---|
| handling messages | 33% |
| `Work.settle`, which ends every event | 21%: `Stealing.changed` 12, and `Scheduler.fill` 9 |
| `Workers.hasRoom`, asked of every open job at each of those | 5% |
| writing to sockets; parsing; verifying signatures | 6%; 5%; 3% |
| writing payloads; SQLite's commits | 5%; 5% |

Even with all of `settle` gone, goodput would rise by about 0.01. A large gain needs fewer events, or fewer peers that compile each job.

## Under faults

The default line of `audit.promises` had stalled in its second scenario. With the seed 1790, on eight cores where it wants nine, it now ran to its end in 38 minutes. All 1,779 saved jobs ended, and the longest wait for work with no fault was 1.46 s. It **failed**:

- 30 jobs failed where a value was expected. All were the audit's own C chain, which broke a new rule for states and has since been mended.
- Five submissions were answered after 10.6 to 16.9 s, with the cores 98% busy. They were not traced.
- One read was refused by a peer at about the time that it restarted with a damaged disk. That was not traced either.

In the simulator, 40 fresh seeds of `chaos-all` on 8 to 31 peers, with starts of 0.6 and 2 s, broke no promise. Two minutes of `fleet` on 120 peers had a worst wait of 1.17 s, a goodput of 0.43 while full, and a poorest job with 0.25 of its share.

## Options

**Who checks.** A fixed ring of peers for each researcher needs no messages, but rings overlap at random, and a peer that steals would be warm and unused. Letting cold checkers bid higher does nothing, since every card of a deck is played in the end.
So a holder has a second deck, of the peers that are warm. Those are the job's hosts and its earlier checkers.

A peer can claim to be warm, and so choose the researcher whom it checks, though never the task. That gives a liar no vote that counts for more: an honest holder signs the truth, and a lying one could always pick its checker.

**The odds against a shared bug.** Fewer voters make fewer pairs, so a small job is safer. But if two machines do all of a job, its chance of being wrong stays at 0.04% however many tasks show the bug, where a job of 400 such tasks had under 0.01%.
So a job draws a further checker once it has had 4 s, which is 80 of the shortest tasks. `SharedBugModel`, with 2% faulty, half absent and 400,000 jobs:

| Voters | 1 faulty task | 5 | 25 | 150 | 400 |
|---|---|---|---|---|---|
| 2 | 0.046% | 0.046% | 0.046% | 0.043% | 0.044% |
| 3 | 0.043% | 0.004% | 0.001% | 0.001% | 0.001% |
| 8 | 0.041% | 0.042% | 0.001% | 0 | 0 |

A small `RareBug` with starts, on 30 peers of which three were faulty, had no wrong job on 16 seeds. All three were caught on each of the 14 where the bug showed.

**Asking for room.** A cold checker that was full refused, and the holder tried up to three others. The simulated crowd took 83 and 82 s with it, and 82 and 84 s without, so it was taken out before it was committed.
Bids among cold checkers were worse than none: while they came, the job's next batch drew a second checker.

**How many workers.** Eight endless jobs on 16 simulated peers, with 0.6 s for a start, over two minutes:

| Workers for one slot | 3 | 4 | 11 | free starts |
|---|---|---|---|---|
| Goodput | 0.472 | 0.481 | 0.490 | 0.499 |
| Starts | 155 | 97 | 40 | |

Four is what fits in 600 MB. Nearly all those starts came from claims: with none granted to cold peers there were 42. A peer that takes a fifth researcher keeps loans of all five, and swaps them until one job ends.
Asking for a debt of twenty starts, in place of eight starts' wait, gave 0.487 and 63 starts with four workers. The poorest job then had 0.87 of its share. With 16 such jobs on 8 peers it had 0.46, against 0.61 to 0.71 with free starts.

**Small jobs.** With only one replacement in ten starts' time, a job of four tasks waited 33 s among large ones. It now replaces a much larger job's worker at once, and takes 2 s.

**The spare worker** hides a start from a small job, and saves no CPU time. Started at the first idle moment, it delayed the next check of the job that was running. It now waits for 0.6 s of idleness.

## What went wrong

- **A herd of keepers.** In the crowd, 200 roots were lent 1,010 times. A keeper took many in one tick, since its loans to itself were still on their way, and gave most back. After three short loans the keepers stop believing each other, so all eight lent.
  With one cold root at a time, which is then kept, it was 207. Keepers also asked all the others about each waiting root each second, which was half of all messages. They now ask only the first about a root that nobody has held.
- **A fifth worker.** A worker begins a step's next task unasked, so it was not idle when it was dismissed.
- **A longer wait for warm work** by an idle core, 1 s for 0.5 s, lowered simulated `real` from 0.309 to 0.288 on four seeds.
- I expected the bound on workers to matter for `real`. With 3 s for a start, three, four and eleven workers gave 0.309, 0.301 and 0.302 on four seeds.
