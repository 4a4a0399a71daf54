# Rounds go at the pace of the slowest machine

**The problem.** On [256 real cores](where-the-time-goes.md#256-cores-in-four-sites), 20 rounds of 128 tasks of 500 ms took 21 to 29 s, and the simulator said 16. I expected round trips and waits for checks.
The records showed that tasks started within 0.15 s, and that each round then waited for one task that took twice as long as the median. Five of the 32 machines were losing up to half their time to their hosts. Volunteers' machines differ as much.

Half of the cores only run checks, which no round waits for. So the slow machines can have those.

| Option | Why, or why not |
|---|---|
| A second run of a late task | It starts too late: a task that is twice as slow ends as its copy would |
| The lender times each holder | No new field. But it takes long tasks for slow machines, and each hand-over forgets it all |
| A peer reports its time on a core over its wall time | It sees a busy machine, and not a slow one |
| **A pledge says how much of the job's fuel the peer burns in a millisecond** | Chosen. It covers both, checks keep it fresh, and it outlasts a hand-over |

A peer that is over 15% slower than the fastest quarter gets tasks only when the others are full. A liar can claim any speed, and gets no more by that than by pledging many cores.

## Simulated

64 peers of four cores in four sites, with eight at half speed. These are seconds for two or three jobs in turn on each of seeds 71 to 73.

| | Rounds | Stencil |
|---|---|---|
| Before | 25.1 to 27.2 | 17.9 to 27.9 |
| Pledges have speeds | 19.9 to 22.3 | 20.0 to 27.5 |
| **And a slow lender leaves its tasks to faster pledges** | 17.0 to 20.9 | 15.4 to 17.6 |
| *No slow peers, before* | 15.7 to 16.2 | 13.7 to 14.3 |
| *No slow peers, with speeds* | 15.8 to 16.5 | 13.8 to 14.1 |

The first change alone made the slow peers idle, so they won the root at each hand-over, and ran four tasks of each round themselves.

## On real machines: less

Two grids were up on the same 32 machines. The old one ran first, and the hosts took 5 to 8% of the cores in each run. The new one also had an hour's other changes.

| | Old | New |
|---|---|---|
| Rounds, s | 28.8, 32.7, 24.1 | 25.4, 25.6, 25.5 |
| Stencil, s | 26.8, 17.7 | 23.4, 22.0 |
| A round's last task, mean s | 1.12 | 0.88 |
| Peers that get a round's tasks, mean | 46 | 37 |
| Gaps of over 0.25 s between rounds, s for each job | 0.9 | 1.9 |

**The gain is within the noise, and 13 s is far off.** What stands in the way:

- **The choice runs out.** A pledge lapses after 3 s without a loan, and only the root's first holder calls for more. Real speeds waver, so most peers are passed over at some time, until about 33 are left. Those are needed whatever their speed.
  The next thing to build is that a peer renews its pledge while it checks the job, and that each new holder of the root calls again.
- **Hand-overs,** three or four a job, took 0.3 to 1.9 s each. In a simulated one the new holder's thread spends 0.85 s on earlier rounds' certificates and on adopting loans, and may get 3 MB of ledgers from seven homes.
  The root should go to a fast peer, which should read the ledger while the old holder still works.
- With neither, [this design's floor](rounds.md#one-round-hop-by-hop) is 14.8 s.
