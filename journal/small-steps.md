# What a small step costs

**Problem.** A lent step cost all peers 7 to 10 ms of CPU. Graphs at f = 0 needed longer tasks than at f = 1, though they have less to check.

## The floor

| For each loan | Floor | Before, in rounds of short tasks | Now |
|---|---|---|---|
| Messages | 2: the task, and its result | 5, and up to 10 where pledges gave way to stealing | about 2.5 |
| Signatures made, and verified | none of its own: a batch shares 2 and 5 | 2 and 5 | a seventh to a ninth of that |
| System calls | 6 for the messages, and 7 for each trip to a worker | | |

At the [measured](simulating-the-fleet.md) 0.45 ms for each end of a message, and as much for a report, a loan of two tasks at f = 0 needs 2.9 ms.

## What each change gave

Simulated shares of the ceiling on 16 peers, at 0.25 ms a message, as means of two seeds. Each job is 32 wide and has 2 s of work at the ceiling.
Tasks take 8 ms at f = 0, where audits cap the share at 0.8, and 4 ms at f = 1. The tree has 4,096 leaves of 5 ms. Changes add up, and a dash was not run.

| | Rounds, f = 0 | Rounds, f = 1 | Stencil, f = 0 | Stencil, f = 1 | Tree, f = 0 |
|---|---|---|---|---|---|
| before | 0.38 | 0.37 | 0.41 | 0.80 | 0.68 |
| audits pause for loans | 0.38 | 0.37 | 0.42 | 0.80 | - |
| a peer that was fed may pledge again at once | 0.42 | 0.52 | 0.42 | 0.76 | - |
| checks pause again after four loans that did not spawn | 0.41 | 0.57 | 0.42 | 0.76 | - |
| the lender says which certificates may wait | 0.40 | 0.56 | 0.42 | 0.75 | - |
| **an audit is queued by its host's time, not by its bound** | 0.46 | 0.56 | 0.58 | 0.75 | 0.78 |
| a chain has several shortcuts under way | 0.45 | 0.60 | 0.58 | 0.75 | 0.78 |
| shortcuts follow each 200 certificates, and not only the tick | 0.47 | 0.63 | 0.59 | 0.80 | 0.78 |
| a round's tiles are lent before its single tasks | 0.51 | 0.70 | - | - | - |

An audit gets spare fuel, and so passed for a check of 600 ms an item. It neither paused for a loan nor ever counted as late, so some witnesses fell seconds behind.
Waiting certificates gain no simulated time, but a third to a half of the batches go, and real peers pay for those.

## On real processes

Two grids of 16 peers ran side by side on 32 EPYC threads, one without the changes above and one with them. Tasks were about a sixth shorter than named. Every graph's answer was checked.
A first pair of runs waited for its processors; it was slower, with like ratios.

| | Seconds before | After | Peers' threads for one job, before | After |
|---|---|---|---|---|
| rounds of 8 ms, f = 0 | 6.5 | 5.4 | 15.7 s | 10.2 s |
| rounds of 4 ms, f = 1 | 5.9, 6.0 | 4.6, 4.7 | 18.2 | 10.6 |
| stencil of 8 ms, f = 0 | 5.7, 5.3 | 5.9, 5.3 | 14.1 | 12.9 |
| stencil of 4 ms, f = 1 | 4.6, 4.5 | 4.4, 4.3 | 14.4 | 12.4 |
| the tree | 2.9, 2.4, 2.4 | 2.7, 2.4, 2.6 | 4.2 | 4.7 |

At the simulated count of loans, one of a round now costs 4.7 ms, which is within twice the floor. One of a stencil costs 6.7, which is not.
**The simulated gains of the stencil and the tree did not appear.** A real stencil nearly stops for 200 to 300 ms of each second, around the time that its holder makes a shortcut and six homes parse its ledger.
The profile is flat: protobuf has a quarter, and no method has 5%. Weighing a message before it is parsed was made three times faster afterwards.

By `benchmarks/task_bench.py` at f = 1, in single runs, the stencil's METG is now 6.6 ms and that of rounds 13. Beside them 546e2d86 had over 16, and 15. It was not measured at f = 0.
A lone job of 14 queens took 0.33 s, against 0.34 on 546e2d86.

**Where `real` goes.** One such pair, on seed 4401, gave 0.362 and 0.399. The gap is repeated work, 0.14 against 0.05, which these changes do not explain.
In the better run, steps took 1,620 s of CPU for 778 s of plain time. The peers' threads took 183 s, their compilers 55 and the workers' 89, with the warm-up. In the first minute those were a quarter of the cores.
No kind of message has over 13% of the count: keepers' messages together are 29%, and renewals 12%. So 0.46 needs most of all that to go, and no one change was found that would do it.

On seed 5512, 546e2d86 gave 0.392 and this release 0.365. Checks and the peers cost about the same, but first runs took 888 s against 752, so the gap is most likely speculation in the games.
Trial steps were a wrong guess. Sixteen simulated games, each beside six trees on 16 peers, had 2,372 s of first runs with trials, 2,373 without, and 2,024 on 546e2d86. The cause is not known.
Seed 81722 gave 0.367 and 0.359. Seed 81723 gave 0.385 and 0.297: at 44d97a1c its last job still [stalled](cost-0.4.md) for 24.6 s, and much of it then ran again. All are single pairs.

## What failed

- **Cutting no step in its first 8 ms,** which is what a move costs. At 0.45 ms a message and three seeds, the tree went from 0.70 to 0.74, and a skewed tree of 1 ms leaves fell from 0.51 to 0.48.
  Five tests of repeated work or waits failed with it, three of them narrowly, so "Cut steps at once again" took it out. Two of those runs look like rare weaknesses of their own, and were not traced to the end.
  Two holders in a chain of loans died together, and 89 s of work ran again, where 19 other runs lost 3 to 24 s. And a fourth conviction at f = 1 voided 160 s of a tree.
- **Counting peers that were idle a moment ago, or counting afresh for each round,** when a wide join is dealt out: no gain.
- **Native Ed25519.** BoringSSL verifies in 110 µs, where Bouncy Castle takes 235 under the quick compiler. Two libraries might differ on a crafted signature, and batching saved more.
  SHA-256 is 7 to 15 times faster there, so a peer that hashes graphs now uses it for all.
- **Turning the peer's lambdas into classes at build time.** Making lambdas is 7% of a profile, yet 15 tiny jobs cost the peers' threads 3.39 s against 3.32.
- **More inlining, with a larger young generation,** saved 13% of the thread in those jobs, and cost more than that in compiling.

## The slowest small jobs

**Behind its researcher's 100 large jobs,** a job of 0.8 s waited until each had had as much: that is what least service first means. Now what a researcher's latest job has had counts for
a 64th, up to 2 s. A job that has had nothing still goes first, so none starves. Newest first would have held a tiny job up for the whole of a flood.

| The worst of eight such jobs on 8 simulated peers, three seeds | Seconds |
|---|---|
| before | 8.3, 15.4, 14.4 |
| the latest job's service is discounted | 4.3, 6.1, 6.8 |
| and it also goes before its siblings' checks | 4.3, 3.7, 4.6 |

On 8 real peers the worst was 2.5 s in one run, where [earlier ones](cost-0.4.md) gave 6 to 14. **The aim, which was 1.9 s there, is missed.** Such a job mostly stays on one core, since a call does not say that its job is the latest, and its checks queue.

**When a peer freezes,** the [slowest jobs](keeper-fault.md) waited a second for a check of 5 ms. Half of those checks were at the frozen peer. The others came just after it was called dead, at live ones.
A host now gives a tiny check of a tiny job a second checker after twice its recent longest wait, and at least 100 ms. A witness gets none, since a second would sign past the first one's audit.

| `lab sim keeper-fault`, p99 over that with no fault | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| frozen, before | 1.35 | - | 2.75 | - |
| frozen, now | 1.11 | 1.25 | 1.19 | 1.51 |
| killed, before | 1.15 | - | 1.55 | - |
| killed, now | 1.10 | 1.01 | 1.43 | 1.22 |

## On 256 cores

These were first simulated, with two seeds and no cost for loading code. At 500 ms, the stencil takes 13.7 and 14.1 s, and rounds 15.8 and 15.9, against an aim of 13.
A round takes 620 ms, of which 80 are the longest round trip, and the last checks add 1.2 s. Real graphs on 16 cores were far slower than simulated ones, so the simulated 23,000 tasks a second are doubtful.

Real runs missed every aim. The stencil took 21.5, 20.0 and 22.8 s, where one run of 0.3.0 took 55. **Rounds took 23.8, 27.9 and 25.1 s, where 0.3.0 took 19.** A fine stencil made 2,800, 3,300 and 1,800 cells a second.
0.3.0 ran on other machines, and was not run again beside these. A cell was 444 million turns, timed on one idle machine, and a round waits for the slowest one. So this does not show whether rounds got slower. It was not traced.
