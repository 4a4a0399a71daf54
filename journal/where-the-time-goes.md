# Where the time goes

## The questions for several machines

1. On 256 real cores in four sites, a mix of short jobs reached a goodput of 0.25, and 20 rounds of 500 ms took 31 s. [The simulator](rounds.md) gives 0.44 and 17 s, so it cannot say why.
   What are those figures now, and where does the rest of the cores' time go? How much does a long game gain there? One machine has 32 cores, and no real distances.
2. Does `fleet` on 1,000 real processes drain with every promise kept, and does the simulator predict it? They need about 100 cores and 200 GB.

The smallest fleet that answers both has 32 machines of 8 cores.

## 256 cores in four sites

64 peers of four slots ran on 32 virtual machines of 8 cores, in four sites 20 to 80 ms apart, at f = 1 and with no faults. [The scripts](../benchmarks/README.md#several-sites) checked every answer, and read it again through other peers. None was wrong.
The code was that of `d606c8d3`. The machines' speeds lay within 13% of their mean, and their traffic went through tunnels. Their hosts took 3 to 6% of the cores' time, and up to half of a few machines'.

**The limit** is the larger of two times. One is the work, run twice, over 256 cores of the mean speed, which plain Java measured with all cores busy. The other is the critical path with one check at its end.
A machine is done when its last step of the phase has ended. Slots' time is from the peers' records of each step, and cores' time from the kernel's counters for each thread. Both go up to when 90% of the machines were done.

| | One tree | The mix | Rounds | Stencil | Connect Four |
|---|---|---|---|---|---|
| The load | 131,072 leaves of 50 ms | 266 jobs of 3 to 500 s, within a minute | 20 of 128 × 500 ms | the same | `Score 7 6 -` |
| **Seconds** | **63.5** | **209.8** | **28.6, 26.4, 20.6** | **27.4, 24.8, 16.2** | **55.0** |
| The limit | 51.2 | 160.5 | 10.5 | 10.5 | 2.0, if the search divided for free |
| Goodput | 0.403 | 0.382 | 0.17 to 0.24 | 0.18 to 0.31 | |
| Machines done: half; 90%; all | 62.7; 63.2; 63.3 | 208.3; 208.6; 209.7 | 24.4; 25.7; 26.2 | 23.7; 24.4; 24.7 | 54.1; 54.4; 54.8 |
| *Of the slots' time, %* | | | *the second run* | *the second run* | |
| First runs and checks | 81.8 | 78.0 | 39.4 | 41.1 | 13.2 |
| Repeated or abandoned | 0.1 | 0.8 | 0.2 | 0.1 | 2.0 |
| In a step, waiting for a core or its worker | 11.5 | 17.2 | 3.2 | 2.0 | 6.5 |
| Starting, loading or fetching | 0.1 | 1.6 | 0.1 | 0.1 | 0.2 |
| Idle, with a ready task elsewhere | 0.8 | 1.2 | 0.1 | 0.0 | 5.5 |
| Idle, with no ready task anywhere | 5.6 | 1.2 | 57.1 | 56.6 | 72.5 |
| *Of the cores' time, %* | | | | | |
| Computing steps | 82.5 | 79.3 | 39.7 | 41.4 | 15.2 |
| Workers' starts and compilers | 0.5 | 0.8 | 0.3 | 0.1 | 1.0 |
| Peers: protocols, signing and sending | 2.6 | 5.5 | 1.5 | 1.7 | 1.8 |
| Disk: its threads, and waits for it | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 |
| Tunnels, clients and measuring | 1.7 | 2.6 | 2.1 | 2.0 | 1.9 |
| Taken by the machines' hosts | 6.0 | 6.1 | 6.1 | 3.4 | 3.8 |
| Idle | 7.2 | 6.0 | 50.9 | 51.7 | 76.7 |
| Mbit/s sent: the mean machine; the busiest | 0.8; 1.2 | 2.3; 3.2 | 0.5; 2.2 | 0.7; 10.2 | 0.6; 3.0 |

| Single requests, s | Typical | Slowest 1% |
|---|---|---|
| A submission to the idle grid, of 200 | 0.27 | 0.44 |
| A job of four tasks of 50 ms there, from submission to result | 0.55 | 0.92 |
| A submission in the mix, of 266 | 0.55 | 1.48 |
| One of the mix's 90 jobs of 3 to 10 s | 11.5 | 64.7 |

**No phase has a long tail of machines.** The last ones ran the checks of the job's last joins, which wait for each other. The time is lost before that:

- **The tree and the mix keep the cores busy.** Hosts and tunnels took 8 to 9% of them, so a goodput of 0.46 is the most that these machines allow. The peers' own threads take 1.2 ms for each message of the mix, sent and received.
- **A round waits for its slowest task.** In the first run the median task took 0.51 s, and each round's slowest 0.85 to 1.36 s, nearly always on the same five machines. That is 12 s of the 18 that were lost.
  Hand-overs of the root took 2.4 s, messages 2.3 s and the last checks 1.3 s. With an eighth of its peers at half speed, the simulator also takes 26 s.
- **The stencil** has the same cause, and stood still for 2 s when its root was handed to a slow machine.
- **The game,** whose plain solver took 515 s, never had more than 69 slots until its proof, which took 4 s. Four times its team fell to half of that for some seconds, at about the ages when its root is handed over.
- **In the mix a small job shares its researcher's cores with dozens of larger ones.** One peer on a machine that had lost half its time fell 6 s behind its messages, and was taken for dead, which moved 223 keepers' seats.
  And 90 times a starved holder took its loans back as if a liar had stalled them.

An hour later, on the same machines, rounds took 25 s with [tasks going to the fast machines](pace-of-the-slowest.md). With teams of up to 256 seats the game took 48.3 s, but its team still averaged about 55 slots, and never passed 110.
For 71% of the slots' time a slot was idle while a task was on offer. By reading, seats count as backups, which are not pushed to pledged cores, and go one to each request.

## The fleet on 1,000 processes

`fleet` ran twice on 30 of those machines, with 20 liars, and the lab checked each history. Tasks wait, so the slots are the script's, and the cores ran only the peers.
The limit is the larger of the jobs' work, run twice, over all slots, and the latest job's arrival plus its critical path. Both leave out sleeping and uploads.
The lab's peers then lacked the allowances that a real peer makes for slow links. The machines' clocks came to differ by about 0.15 s.

| | Ten minutes of load, seed 61 | The same, simulated | Simulated, with the refund | Three minutes, seed 62, with the refund |
|---|---|---|---|---|
| Code | `d606c8d3` | `d606c8d3` | about `a9bfc510` | about `a9bfc510` |
| Wrong, changed or late | 0 | 0 | 0 | 0 |
| Unfinished | **1 of 19**, at 2,280 s | 0 of 17 | 0 of 19 | 0 of 12 |
| Exceptions in honest peers | [2](bugs/a-reading-never-ends.md) | 0 | 0 | 0 |
| **Seconds; the limit** | **over 2,280; 599** | 2,849 | 1,442 | **543; 225** |
| The drain, s | over 1,680 | 2,249 | 842 | 364 |
| Goodput while full | 0.393 | 0.430 | 0.420 | 0.429 |
| MiB a day: the median volunteer; steady one | 4,821; 17,292 | 5,636; 20,447 | 3,654; 11,934 | 9,562; 42,557 |
| Peers on course for a cap | 59% | 57% | 39% | 71% |
| Wait for work: p99; worst, s | 1.9; 11.4 | 1.4; 7.5 | 1.0; 1.9 | 3.6; 7.8 |
| Repeated work; that after convictions | 103% | 107%; 85% | 26%; 18% | 16% |
| The poorest job, over its share | 0.25 | 0.30 | 0.36 | 0.49 |
| Machines done: half; 90%; all | 2,274; 2,280; 2,281, when it was stopped | | | 539.5; 542.7; 542.8 |
| Large jobs done: half; all but one; the last | 981; 1,486; never | | | 486; 534; 544 |
| Submissions, with uploads: typical; slowest, s | 1.6; 63 | | | 5.4; 167 |
| Small jobs: typical; slowest, s | 4.6; 8.2, of 8 | 6.4; 13.7 | 6.7; 8.3 | 6.6; 11.0, of 3 |
| *Of the slots' time, %* | | | | |
| First runs and checks | 25.6 | | | 45.4 |
| Repeated or abandoned | 27.4 | | | 8.4 |
| Waiting in a step, loading or fetching | 1.2 | | | 4.3 |
| Idle, with a ready task elsewhere | 2.7 | | | 3.1 |
| Idle, with no ready task anywhere | 43.2 | | | 38.8 |
| *Of the real cores' time, %* | | | | |
| Peers: protocols, signing and sending | 23.4 | | | 24.1 |
| Disk: its threads, and waits for it | 0.6 | | | 0.9 |
| Tunnels, the lab and measuring | 7.2 | | | 7.7 |
| Taken by the machines' hosts | 12.8 | | | 14.2 |
| Idle | 58.1 | | | 55.6 |

**The simulator predicts the real fleet:** traffic within 18%, repeated work within 4%, and goodput within 10%. The two runs with the refund also had an hour's other changes.

Every machine has some of a fleet's last steps, so the tail is one of jobs:

- **Recalls** took the longer run's goodput from 0.47 to between 0.11 and 0.23 in its last 150 s of load. [The cause](ration-of-specimens.md) is mended.
- **The unfinished job was one in rounds.** It had its result after about 1,750 s, was recalled, and was repairing one round after another on about a tenth of the slots. The lab counts it as lost.
  Before its recall it had already run whole earlier rounds again, at least five times. The simulator shows [a false hint that has that effect](bugs/false-hint-cancels-a-round.md), which has since been mended. The real run's records of steps were not kept, so that cause is not proven for it.
- **A job's end leaves the grid idle.** In the shorter run most slots were idle from 330 s on, while jobs waited for steps of up to 30 s, their checks, a roll call, and then a repair with such steps again.
- **A job in rounds gets 0.6 of its share.** In the simulator its root's holder kept 19 to 27 ranges on offer for a minute in the full grid.
- **Uploads.** One job was saved only after 167 s, and another after 137 s.

## The release candidate

**The question for several machines.** The one real run with ten minutes of load left a job unfinished, and its causes have since been mended in the simulator. Do 1,000 real processes now drain with every promise kept, and what are the six loads' times on the code that is released? The same 32 machines of 8 cores are the least that answers both.

**The answer: they drain, and the history is clean.** [Scale](../docs/scale.md) has the figures. The machines' speeds lay within 9% of their mean, and their hosts took less than before, so not all of the gain over the first runs is the code's.

| At `9ec1df77`, % | One tree | The mix | Rounds | Stencil | Connect Four |
|---|---|---|---|---|---|
| Seconds | 60.5 | 203.5 | 20.1, 19.2, 20.9 | 15.0, 17.5, 17.3 | 18.4, 18.6, 19.9 |
| *Of the slots' time* | | | *the second run* | *the second run* | *the second run* |
| First runs and checks | 86.0 | 79.8 | 55.0 | 59.1 | 45.2 |
| In a step, waiting for a core or its worker | 9.1 | 12.5 | 2.3 | 2.9 | 33.0 |
| Idle, with a ready task elsewhere | 0.7 | 1.2 | 0.1 | 0.0 | 9.8 |
| Idle, with no ready task anywhere | 4.2 | 4.2 | 42.6 | 38.0 | 7.9 |
| *Of the cores' time* | | | | | |
| Peers' own threads | 1.8 | 3.8 | 1.3 | 1.5 | 1.4 |
| Tunnels, clients and the machines' hosts | 5.0 | 4.7 | 4.6 | 5.6 | 7.3 |

The game's team now holds most of the slots, but a third of their time is spent in a step that is not computing. At `c5290a1e`, on a fresh grid, the game took 21.3, 17.0 and 16.9 s.

In the fleet, all but three jobs had ended after 15 minutes, and those after 19, 24 and 27. The last two went in rounds. I watched one for its last four minutes: a round took about 40 s, mostly with a few tasks running, and a repair after its result took under a minute. What it did before was not traced.
The simulator, with the same script, was within 3% on goodput and 14% on traffic, but took twice as long to drain, for [one job](bugs/rounds-begin-again.md).
`quarry status` on an ended job of the lab says that it has met a bug, "bytes follow a value". By my reading, waiting tasks give values that are not in the jobs' encoding. I did not confirm that.

## What it cost

The second set of machines, with three more for the simulator, took about 280 core-hours. The first was held for 80 minutes, which is 342. The first report of the longer run had not ended after three minutes, since it went through all records for each second of the load. It now takes 94 s.
