# Routine messages, and another search for what `real` loses

**The problem.** `real` on 16 cores has a goodput of 0.36 and a median slowdown of 6. The targets are 0.47 and 2. **Both are still missed.** One small change was kept.

## Where the time goes

Three runs of `benchmarks/budget.py real --peers 16`, each on half of 32 quiet AMD EPYC cores, with the behaviour of `42607a04`. No job was wrong, lost, changed or late.

| Core-seconds | Seed 92101 | 92102 | 92103 |
|---|---|---|---|
| **Goodput** | 0.361 | 0.344 | 0.376 |
| Median slowdown | 7.2 | 4.6 | 6.2 |
| Seconds; the least, which is twice the plain programs over 16 | 130; 86 | 129; 81 | 125; 82 |
| The plain programs | 686 | 646 | 659 |
| First runs and checks | 1,333 | 1,407 | 1,230 |
| of which `Duel`'s first runs, beyond its plain program | 70 | 200 | 12 |
| Repeated and abandoned steps | 94 | 79 | 64 |
| Peers' own threads | 154 | 137 | 155 |
| Peers' compilers | 65 | 59 | 62 |
| Peers' collectors and other threads | 52 | 46 | 51 |
| Workers' compilers | 70 | 56 | 63 |
| Workers' starts, collectors and other threads, and rewriters | 73 | 43 | 55 |
| Idle, with the cores of slow, paused and dead peers | 208 | 207 | 294 |

**Idle cores are not the loss that they seem.** Each second counts for the cores that were offered or those that were used, whichever are more. In a run of 9 peers the two were within 8% from the tenth second until the last five. The idle cores are mostly those of slow, paused and dead peers, which offer less.

**The first 40 s go to new JVMs.** In that run on 8 cores, steps had 2.2, 3.5, 3.7 and 5.3 cores in the first four spans of 10 s. In the first, 1.4 were idle, and after it 0.3. The peers' threads, their compilers, and workers' starts and compilers took 2.0 to 3.6.
A peer compiles for about 4 s once, and each one that a fault restarts does so again.

**What stands in the way.** For 0.47, seed 92101 could use 1,460 core-seconds. Its first runs and checks leave 127 of those, and the peers' own threads alone take more.
The thread's profile is flat. Its highest entry is the stub for calls through interfaces, at 5%, and accessors of one line show up by themselves. So it waits for memory, and only fewer events can help.

## Kept: routine messages do not scan the jobs

Every message of the work core ended by looking at every job: to fill cores, and to tell the search for work. That was 19% of a real peer's thread, and 9% after messages.
Renewals, reports and homes' messages now skip it, unless a job has changed. `JobQueue.changed` says so.

| In turn | Before | After |
|---|---|---|
| Peers' own threads in `real`, three seeds, core-seconds | 154, 137, 155 | 147, 143, 148 |
| Simulated `fleet` of 200 peers, four seeds: µs for an event | 41.9, 40.4, 44.7, 33.9 | 40.6, 39.5, 41.1, 33.1 |

The runs after it also had the rule for games below, which made a third more steps of `Duel` on two seeds. So it gains 4% of the simulator's time. On real peers it gains 2% of the thread, which is within the noise, and no goodput that a run could show.

My first version skipped always. A run that scanned all the same, and noted what came of it, showed a start or a pause in one such scan of 17. Time alone makes a step long enough to pause, and the scheduler learnt that from whatever message came next.
So a scan holds for 50 ms, and only while every core is at work. Two simulated tests failed with that first version. Both also fail on other seeds without it, and one shows [an open bug](bugs/spent-time-lost-in-hand-overs.md).

**The rule that no event works in step with the jobs still does not hold.** A step's end, a timer, a check's messages and those of the search for work each look at every open job here.

## Not kept: a game's inputs one by one

Once the first input of an `any` is false, all others count as needed. In `Duel` the second is true one time in three, and a thief has by then taken the third. In the simulator that is most of a game's waste: only 6 loans in 1,500 were speculative.
The commit "Take the inputs of an unordered game one by one" lets each input wait for those before it. It does so only if later inputs have often been true, and other jobs want the cores. The next commit takes it out.

| `Duel`'s first runs; the goodput | Seed 92101 | 92102 | 92103 |
|---|---|---|---|
| Its plain program | 160 | 212 | 146 |
| As it is | 230; 0.361 | 414; 0.344 | 156; 0.376 |
| One by one | 239; 0.370 | 320; 0.371 | 162; 0.370 |
| The same, with eight workers on a peer | 231; 0.371 | 370; 0.367 | 157; 0.390 |
| One by one, with no trials, and no speculative task for a busy core | 192; 0.379 | 338; 0.366 | 159; 0.389 |

The last two rows reused the plain programs' times, and their checks took up to 3% less, so their goodputs flatter them.

The rule gained on one seed of three. A simulated game that was its researcher's only job, beside three trees on 24 peers, took 86 s against 72, and 272 core-seconds against 243. Its claims then drew speculative tasks, which are worse.
The last row would leave such a game one core, and break the rule that a short input of an `any` ends it. Using the rule only for a researcher who has other jobs, or who is not owed cores, saved 4% of a simulated game's first runs.

## What gained nothing

`lab predict real --tasks compute`, as means of eight seeds. A mean's noise is about 0.005 of goodput.

| | Goodput | Median slowdown | Starts |
|---|---|---|---|
| As it is | 0.385 | 3.6 | 142 |
| A researcher's jobs in order of arrival, within factors of four of service | 0.392 | 3.8 | 141 |
| The same within factors of 16, with a shorter head start | 0.392 | 3.6 | 136 |
| Eight workers on a peer | 0.394 | 3.7 | 128 |
| Nearly no claims on cold peers | 0.391 | 3.9 | 125 |
| On 16 seeds: as it is; small jobs' checks before their steps | 0.389; 0.396 | 3.8; 4.0 | 135; 133 |

I expected a better order to cut the slowdown. But 50 jobs come in 20 s, and each needs two warm workers and two runs of 0.6 s before it is known not to be small. That alone fills the cores that the new JVMs leave.
Half of all starts are for loans to idle cores, and three in ten for checks. On real peers, eight workers saved 6 to 16 core-seconds of starts and compiling. That is under 1%, and they do not fit a volunteer's memory.
