# The fleet with real shares and jars

**The problem.** `fleet` had one researcher for five peers and jars of 4 MB on average. A cooperative of 30,000 machines has shares of 150, and pruned jars of a few hundred KB. So its figures for traffic said little about the design.
That scenario is now `fleet-heavy`. On 40 peers it gave the same trace as 0.5.0's `fleet`, until the simulator began to [keep the beat and charge for starts](ticks-in-the-simulator.md).
This entry is the baseline for a redesign. Each figure is from one simulated run at f = 1, on one thread of a busy machine.

## The baseline

`lab sim fleet`, with ten minutes of load. The first two columns have 0.5.0's protocols, free starts and no beat. The last two have [few starts](../docs/protocol/stealing.md#few-starts), starts of 0.6 s and the beat.

| | 300 peers, seed 1 | 1,000 peers, seed 2, no drain | 300 peers, seed 1 | The same, with no liars and jars of 50 KB | Target |
|---|---|---|---|---|---|
| Wrong, lost, changed, late or unfinished jobs | 0 | 0; open jobs were cancelled | 0 | 0 | 0 |
| Goodput while full | 0.448 | 0.388 | 0.443 | 0.482 | 0.48 |
| Median volunteer, MiB a day | 8,951 | 11,562 | 2,563 | 1,296 | 500 |
| Median steady volunteer (3 of them at 300 peers) | 34,117 | 33,046 | 12,218 | 7,939 | 2,000 |
| Peers on course for a cap | 78% | 88% | 34% | 1.9% | 0.5% |
| Worst wait for work, s | 1.4 | 1.9 | 1.8 | 1.4 | 2 |
| Work redone after convictions | 54% | 18% | 59% | 0 | 0.5% |
| The poorest job's cores, over its share | 0.41 | 0.40 | 0.52 | 0.56 | 0.7 |
| The drain, s | 814 | | 822 | 244 | 300 |
| Events a peer-second | 71 | 81 | 72 | 69 | |
| Events in all, millions | 30 | 56 | 30 | 18 | |

All four are from before [recalls](../docs/protocol/facts.md#recalls), which redo only a part of a job. The low goodput at 1,000 peers was not traced. A run of 1,000 peers with its drain was stopped 280 s after the load, with 7 of 8 large jobs still open. 3,000 peers ran for only 16 s of load, for the profile below.

**Traffic is noisy at these sizes.** Payloads take 11,051 MiB a day for the mean peer in the first column, 13,297 in the second, 4,702 in the third, and 200 with small jars. The first is 38 MiB in the five minutes that are measured, about what fetching and serving the one jar of 20 MB costs.
So the median probably says how far that jar spread in those minutes. One of eight open jobs has it here, and one of fifty at 30,000 peers. Without it the largest items are deposits (402), requests for checks (271), ranges of inputs (183) and ledgers read back (162).

## What the drain consists of

Each job's running steps, ready tasks and books were printed every second.

- **With no liars it is the jobs in rounds.** All others ended within 73 s of the load. The two long jobs in rounds were 61% and 47% done when the load ended, and took 214 and 244 s more.
- **With liars it is whole jobs that are done again: five of the nine large ones.** Three had run every task before the load ended. Their keepers then raised an alarm and dropped the outcome, and each job cost another 2.1 times its sequential work. Three of the six liars had been convicted by then.
  The last 370 s were one job in rounds, alone in the grid and in its second pass, which cannot take less than its span of 307 s.
- One of those trees used at most ten cores for 150 s before its alarm. That was not traced.

So the drain needs a conviction that costs only what it touched. With shares of this size the cost is 54 to 59% of all needed work, where the heavy fleet showed 4.2%.

## Why jobs in rounds get less than their share

The figures are for the two long jobs in rounds of the fourth column, from 60 to 600 s. A share is here the mean of the open jobs' busy cores.

| | Of the time | Cores over the share |
|---|---|---|
| No task is ready: a round waits for its last ones | 31% and 23% | 0.24 and 0.25 |
| Tasks are ready | 69% and 77% | 0.86 and 0.68; until 335 s, when all rivals still had work, 0.62 and 0.47 |
| Five trees that began with the load, while they have ready tasks | | 1.24 to 1.30 |

1. **A round ends with its longest task,** which takes about 28 s where the whole round should take 60. Shares count the last second only, so the job is never repaid. Even with its full share at once, it would get only about 0.7.
2. **It loses its cores at each barrier, and wins back about half.** One went from 5 cores to 60 in 12 s, and then stayed near 55, with 150 tasks ready and a share of about 95. Its ready tasks lie on 12 to 15 peers, and a tree's on 34 to 75. Only those peers send claims, each at a pace that ignores how few they are.
   A tree that came late fared alike, with 0.71 and 24 such peers.

Three changes to `ShareRebalancer` were tried, each alone and until 335 s. None was kept.

| | Over the share, while tasks are ready | In all |
|---|---|---|
| None | 0.62, 0.47 | 0.56, 0.43 |
| Four times as many claims | 0.73, 0.62 | 0.56, 0.52 |
| Peers that hold tasks but run none also claim, above half a share | 0.54, 0.53 | 0.45, 0.45 |
| A peer grants a claim however long its step has run | 0.68, 0.49 | 0.62, 0.45 |

My first guess was the second change, since the job stalls near half of the level. It was wrong. So was the guess that its peers run dry much sooner: they do after 14 and 32 s, and a tree's after 21 to 92.
More claims help while tasks are ready, and then the tails weigh more. **To try next:** count shares over a minute, so that a job which has idled may exceed its share, and pace claims by the ready tasks behind them.

## The simulator's own cost

A profile of 3,000 peers as the load begins (9,307 samples, one thread) is flat.

| | Of the samples |
|---|---|
| `Work.settle` | 20% |
| Measuring waits after each event | 5.7% |
| Encoding messages for their hashes | 5.1% |
| The event queue | 3.9% |
| Naming kinds of traffic | 3.1% |
| The serial meters, which walk all hosts each second | 0.1% |

`SimProcess.drain` is under 30% of the samples, but nearly all of that is the events that it hands on. Scheduling it is 1%. Neither it nor the meters were changed: on 32 threads the meters would take about 3%.

**Memory was the nearer limit.** 1,000 peers had 2.1 GB of live heap after 250 s of load, and 3.4 GB after 750 s, which would be 100 GB at 30,000. Three fifths were byte arrays, and 15 of 24 sampled old objects were ledgers at their homes.
Each of seven homes stores the same bytes with its own date at the end. `SharedRows` now keeps the common part once. On 100 peers after three minutes of load, the heap fell from 95 to 65 MB, with the same trace and 105 s of CPU time against 104. It was not measured on a larger grid.
