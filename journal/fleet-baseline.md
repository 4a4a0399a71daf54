# How the design of 0.3.0 does on the fleet

These are the figures that a redesign starts from. All are [simulated](simulating-the-fleet.md), at f = 1, and each column is one seed, so small differences mean nothing.
The protocols were those of 0.3.0, with the first fixes of 0.4.0.

**In short:** the median volunteer moves 150 to 200 times its target, and would reach its cap in about 40 minutes. The steady volunteers reach theirs within five to seven.
With no files to speak of, the protocols alone are still 3.4 times the target.

## The runs

| Run | `quarry lab sim fleet` with | How it ended |
|---|---|---|
| A | `--peers 1000 --seed 1 --duration 5m --without drain` | stopped when the load ended |
| B | `--peers 400 --seed 2 --duration 7m --cut-at 90s --without drain` | stopped five minutes after the load, with 17 jobs still unsaved |
| C | `--peers 400 --seed 1 --duration 5m --without inputs` | drained |
| D | B, `--without code,inputs,drain` | the open jobs were cancelled |

**Only C and D were judged.** The figures of A and B were read when the load ended, so they are no proof that nothing was wrong or lost. A fifth run, the default
at 400 peers, was stopped eight minutes into its drain with 32 of its jobs unsaved and almost no steps running. Full relays would explain that, but it was not traced.
So no run with inputs has been seen to drain. Nothing larger than 1,000 peers has run.

| | Target | A: all | B: all, and a cut | C: no inputs | D: no files, and a cut |
|---|---|---|---|---|---|
| `wrong`, `lost`, `changed` | 0 | | | 0 | 0 |
| `late` submissions | 0 | | | 30 | 0 |
| `goodput_while_full` | 0.47 | 0.34 | 0.34 | 0.42 | 0.42 |
| Its best 30 s, and its last | | 0.43, 0.23 | 0.46, 0.33 | 0.45, 0.43 | 0.48, 0.45 |
| `goodput`, with the drain | | | | 0.24 | |
| Median volunteer, MiB a day | 1,000 | 196,000 | 156,000 | 155,000 | 3,500 |
| The same when idle | 150 | 218 | 188 | 206 | 188 |
| `capped_peers`, of those measured | none | 837 of 837 | 329 of 341 | 324 of 336 | 83 of 341 |
| Steady volunteers that the cap stopped during the run | none | 35 of 38 | 8 of 8 | 7 of 8 | 0 of 8 |
| `redone_after_convictions` | 1% | 0 | 0 | 0 | 0 |
| `repeated_work`, when the load ended | 3% | 7.6% | 18% | 5.2% | 12% |
| `wait_for_work_s`: p99, worst | 2 | 2.4, 5.0 | 1.3, 2.2 | 0.8, 2.0 | 1.0, 2.2 |
| Goodput back after the bell | 60 s | not in the 60 s left | at once, to a level that the cut had lowered | at once | at once |
| After the start of the cut | 60 s | | never | | 127 s: only once it healed |
| The slowest small job in the bell, over the slowest usual one | 2 | 3.7 | 1.4 | 1.1 | 0.6 |

A small job of 4 s usually takes 6 to 8 s. In C the median `slowdown` was 5.6 for those, and 1.2 for jobs of over 1,000 s. Half of the jobs with over a megabyte of code took more than 28 s to be saved.
In A, half of the researchers had no saved job at any one time. Their shares went to the others, so goodput does not show that.

No conviction voided anything, though liars were convicted in every run. An earlier trial lost whole rounds once a job's marks of its sources passed 8 KiB. These jobs are too small
for that, so **the 0 says nothing about 30,000 peers.**

## Where the cores go

Percent of the offered time while the grid is full. What is not in the first row is lost, and each point of it costs 0.005 of goodput.

| | A | B | C | D |
|---|---|---|---|---|
| First runs and checks | 67.8 | 68.2 | 83.2 | 83.8 |
| Waiting for files | 20.0 | 11.6 | 6.7 | 0.1 |
| Surplus runs | 4.2 | 12.4 | 3.4 | 10.7 |
| Loading code | 4.1 | 3.7 | 4.1 | 3.6 |
| Runs cut short | 2.1 | 2.2 | 1.6 | 1.4 |
| Stopped by the cap | 1.1 | 1.2 | 0.6 | 0 |
| Taking no loans, or without work | 1.4 | 1.0 | 0.6 | 0.6 |

The columns add up to about 100: runs count when they end, and the rest is sampled.

## The causes, by rank

1. **Every peer works on nearly every job.** Blobs are 96 to 98% of all bytes. Code alone is enough for that (C). A peer loads a job 900 to 1,600 times an hour, which takes 4% of
   the cores even when the files are tiny. That alone holds goodput to 0.48. The lines are full, so these paces are what they can carry, not what is asked of them.
   A fifth of the blob bytes that were served were not kept: 265 GB against 211 in A.
2. **The steady machines are the relays.** 59 to 87% of their bytes are passed on for others, and they move 1 to 2 million MiB a day, which is all that 100 Mbit/s can. So the volunteers
   among them stop within minutes, and the dedicated dozen take over. In A all of those had 780 links and were giving some up, their threads were busy 79% of the time, and goodput fell from 0.40
   to 0.23 in two and a half minutes. The bell rang in that time too, and the two were not told apart. Waiting for files is the largest loss of cores.
3. **Saving a job shares those lines.** The same dozen keep every job, so a submission waits behind the relayed bulk, and is `late` or never saved. Even on 12 idle dedicated peers, 24 jobs
   of 150 MB that came together took 370 s where the lines allow 170, and none was saved in the first 200.
4. **A cut runs jobs on both sides.** In D goodput fell from 0.47 to 0.35 for as long as it lasted, and surplus runs were three times those of C.
5. **The protocols are too talkative for the target.** In D the median volunteer has 3,500 MiB a day, of which about 1,100 are still jars of 50 KB. The steady volunteers have 40,000, so all would be capped.

   | Kind, in D | Share of all bytes |
   |---|---|
   | `blobs.answer` | 27% |
   | `work.home.deposit`, `work.home.found` | 15%, 14%; the second is raised by the cut |
   | `work.check.*` | 14% |
   | `work.loan.report`, `work.loan.renew` | 9% |
   | `members.*` | 7% |

6. **Idle traffic is heartbeats.** `members.beat` is 65 to 71% of it, and 130 MiB a day for each laptop, many of them in signed envelopes. An idle steady volunteer has 2,300 MiB a day, and one in A would
   reach its cap. `members.entries` and `members.want` grew from 23 to 34 MiB at 400 peers to 68 at 1,000. If they keep in step with the grid, that is 2,000 MiB at 30,000.

The liars were not measured apart, and few wasters had begun: `--without liars` and `--without wasters` are there for that.

## What the simulator costs

On one thread of a busy machine, with a warm JVM.

| | Events for a peer-second | Time for a peer-second |
|---|---|---|
| Idle, at 1,000 peers | 19 | 0.2 ms |
| A | 154 | 5.7 ms |
| D | 78 | 3.9 ms |

A peer holds about 1.6 MB. Ten minutes at 30,000 would take 28 core-hours and 48 GB if nothing grew with the grid, where half an hour on 32 cores is 16. A design that sends less will be cheaper to simulate too.

A minute of A's profile, by the innermost package of the project. Protobuf is 13% across them all, and SHA-256 1%.

| Share | Where |
|---|---|
| 15% | the world: queues, lanes and meters |
| 15% | the transport. Half of that is `slowSenders`, which walks every link for each overdue chunk |
| 12% | measuring waits, which asks for a peer's surplus after each event |
| 11% | `stealing` |
| 11% | `homes`, half of it parsing rows |
| 7%, 6%, 5% | `checks`, `cores`, `work` |
| 4% | `members` |

## What the model still leaves out

- It has not been compared with real processes. Only its CPU costs are measured.
- TCP's slow start and losses, a campus's shared uplink, and direct links inside a campus's own network. The real peer does not use the last either.
- Firewalls, spare relays and the search for them, and dialling back. A crash resets a link only when the other end next writes.
- Inputs over 256 MiB, which a job may not have. The scenario follows that limit if it is raised.
- Searches, large values, and the memory that jobs need.
- A researcher's own slow line, the wait of a request behind a gateway's bulk, verifying credentials, and the core time that the peer's thread takes from steps.
- Steadiness is given and not earned, every cap starts the run unused, and no laptop goes to sleep during the drain.
