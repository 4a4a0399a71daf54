# Backlogs

## The problem

Keepers accept 2,048 unfinished jobs, and [stalled at 500](bugs/backlog-stalls.md). After a loss, their hand-overs [timed out on each other](bugs/hand-overs-all-at-once.md).
In both, the cost of an event and the number of events grew with the open jobs, and late answers caused more events.

The test: ten real peers on five cores save 2,000 tiny jobs while paused. Two are lost, and 20 s later two more. After another 20 s the cores come back. No job may be stranded, and all must end in three minutes.

## The rules

| | Rule | Where |
|---|---|---|
| Roots | Of those with no holder, a keeper looks at 16 of its own and 8 of earlier keepers'. Jobs that are alike to a thief share a lane, and lanes share the places. The rest get no ticks, and are not in the run queue | `RootQueue`, `RootTurns` |
| Long jobs | While 48 jobs that have begun wait for cores, their like get only idle cores. For a researcher's latest job the number is 144 | `StarvedRoots` |
| Seats | One with nothing to decide rests. News of it, of a keeper, of the charter or of the disk wakes it. The resting share 64 ticks a second | `SeatTurns` |
| Deaths | Each other keeper is watched once. One that is off the list and has missed two questions is silent in every committee | `Fellows` |
| Repeats | At most 256 in a beat, halved while most answers are late. Votes go first, then lost seats, then roll calls. Roots get what is left | `RepeatBudget` |
| Hand-overs | 4 to 64 at once, more while they take under 0.7 s. Jobs that have lost most go first. Meanwhile new committees do not meet, repairs of copies slow down, and new jobs get "busy" | `HandOverQueue` |

A keeper with up to eight jobs reaches none of these bounds.

## Figures

One run each, on cores that other work also used: the peers and their workers got three to four of the five. So they compare only roughly.

| | Saving 2,000 | A thread while they wait | Hand-overs in 20 s | After the cores' return |
|---|---|---|---|---|
| 0.6.0 | 220 s, with 22 replies of "busy" or "no answer" | 25 to 30% | 353 | no end in 33 s, when the run was stopped |
| The queues, with 8 hand-overs at least and no postponing | 71 s | 1 to 2% | 290 | 834 ends in 136 s |
| With committees postponed, ticks slowed, and the last commit sent | 75 s | 1% | 684 | not run to its end |
| All rules, with repairs put off from the first moment | 95 s | 1% | 1,117 | all ended in 152 s |
| All rules, but with every root in the run queue | 95 s | 3 to 4% | 236 | not run |

In the first three runs the lost peers vanished, which takes about 4 s to notice. In the last two they were killed. In the one with all rules, about 1,000 jobs had lost two keepers, and so could not outlast two more.

The audit's `backlog` then ran once with all rules, while the machine had about five runnable threads for each core. It failed: 144 jobs were stranded, and 663 had no end after three minutes. No answer took over 3.3 s.
The first find's script, with 1,000 jobs on eight peers, ended them all in 87 s under that load.

A hand-over costs each keeper 6 to 10 ms: a quarter for 18 signatures, a fifth on the disk's threads, and the rest mostly for messages and the collector.
In the simulator, `BacklogTest` charges half a core 180 µs for a message, 120 to sign and 220 to verify. All 1,900 hand-overs then take 16 s from the loss.

With 1,000 jobs of 4 s each and no fault, the peers' own share grew to 3.0 cores within 90 s, against 1.5 for the workers, and live keepers were replaced. Each new job took a core from one that had run, until hundreds had begun.
With `StarvedRoots` it stayed at 1.5 against 2.0, and no keeper was replaced.

## What failed

- **A queue alone made hand-overs no faster.** Its fewest were too many for the threads, so views still ran out. And each new committee met at once, which costs about as many messages as its hand-over.
- **One line for all seats that need ticks** let the new committees' greetings starve the last votes. Eight of 2,000 simulated jobs were stranded.
- **Proposing only at a tick** was too slow for vacating 480 seats through the queue. A keeper now proposes when the last guest has accepted.
- **Sparing absent keepers all but questions** let questions go to vacant seats, whose old keepers answered. The storm tests caught that.
- **A wrong guess** was that a walk of 2,000 empty job queues costs little. With a real worker pool it took a third of the thread.

[Later changes](what-a-job-costs-its-keepers.md#hand-overs-in-a-backlog) made the hand-overs faster, and put them in a better order.

## What stays

- A keeper admits 2,048 jobs however slow it is. If two pairs go before the hand-overs are through, jobs are stranded: `BacklogTest.soDoFewerOnAFifthOfThat`. The margin on half a core is small.
  To be much faster, one signature would have to cover many jobs, and 0.6.0 cannot verify such a record.
- A holder's events still walk the jobs that it holds. `StarvedRoots` bounds those only for each researcher's like jobs.
- A keeper that leaves, or wakes from a sleep, still sends something for each of its jobs.
