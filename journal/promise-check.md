# Checking the promises from outside

**The problem.** The simulator and the lab share one history checker, one client library and one idea of a disk. A
mistake common to them is invisible. Neither cuts real power or real links, or starts a real command.

**Method.** `audit/` was written from the promises and the manual, before reading the client or the keepers. It runs the
`quarry` command and nothing else. Its job has ordered joins, or-gates, chains, planned failures and an input of up to 600 KB,
and Python computes each answer. Every call is written down before it starts, so a client that loses power leaves a trace.
Each job has a unique name, and `quarry list` shows whether one that was turned away exists, or exists twice. That is the
weak point: tasks that ran for a job that is never listed cannot be seen from outside. The simulator counts those.

The runs used five virtual machines of 4 cores, each with three clients and two or six one-slot peers. A power cut drops
what was not synced, and kills the clients too. A lost disk or an old one always hit two peers at once. There were no liars.

## Runs

*Ended* counts the jobs that were saved or found; all of them reached the right end. In every run `wrong`, `changed`,
`lost`, `denied`, `doubled`, `refused_but_ran` and `cancelled_unasked` were 0. From d28f577 on, jobs with 4 s steps ran
beside the small ones, `unsettled` was a rule and was 0, and busy counted as a violation once a job was signed.

| Commit | Peers | Faults | Submitted | Ended | Busy | Late | Slowest |
|---|---|---|---|---|---|---|---|
| 09457dc | 10 | kill, pause, 4/6 split, one-way split, power cut of two and of all, old, empty and full disks, 5% loss | 1,904 | 1,612 | 288 | **2** | 25.6 s |
| 01322b2 | 10 | 15 times the gateway and one more destroyed; five power cuts of all, one on slow disks; old disks | 801 | 760 | 19 | 0 | 4.0 s |
| after 01322b2; its ID was not kept | 30 | 12/18, one-way, three-way, shifting and bridged splits; newcomers and a power cut of all inside a split; six paused; 10% loss with 150 ms each way | 489 | 453 | 22 | **4** | 12.5 s |
| 3c6a907 | 10 | a flood past the limit of 256 jobs; two destroyed during it; all disks full for 35 s | 885 | 739 | 146 | 0 | 4.1 s |
| 266e05e | 30 | those of the third run | 440 | 408 | 21 | 0 | 9.6 s |
| 5f70f6b | 10 | 6 times the gateway and one more destroyed; pause, 4/6 and one-way splits, power cut of two and twice of all, old and empty disks, 5% loss; two disks filled, though no failed write shows in the logs that outlived the next power cut | 968 | 912 | 47 | 0 | 7.7 s |
| d28f577 | 10 | all disks full for 45 s; kill, pause, 4/6 and one-way splits, old and empty disks, power cut of two and of all; 3 times the gateway and one more destroyed | 1,186 | 890 | 293 | 0 | 9.6 s |
| 590d5b3 with ec88857 | 30 | a flood of long jobs, short of the limit; six paused, old and empty disks, a three-way split, 5% loss with 20 ms each way | 383 | 369 | 9 | **2** | 10.7 s |
| e99e6a1 | 10 | all workers killed; kill, pause, old, empty and full disks, 4/6 and one-way splits, 5% loss, power cut of two and of all; 3 times the gateway and one more destroyed | 562 | 339 | 220 | 0 | 6.0 s |
| f093613 | 10 | those of the run before. The pause lasted 40 s and the 4/6 split 45 s, past an orphan's usual 30 | 1,045 | 859 | 183 | 0 | 9.0 s |
| 1b11950 | 10 | those of the run before. An unsynced file on each machine came back empty from the power cut, and the logs show failed writes | 1,651 | 1,373 | 274 | 0 | 9.3 s |

At e99e6a1, 81 of the ended jobs had f = 0, 45 were chains, and peers paused steps over 5,400 times. No submission
came back unknown, so only the two runs before it (5 jobs) tried `unsettled`. Chaos seeds 420000 to 422999 passed at
8e819c0, and 430000 to 439999 at e99e6a1.

One change to the protocol came after both, f093613, which keeps an orphan for 120 ticks in its last step or check. So the
check was repeated on it, by someone who had written none of the code. Chaos seeds 440000 to 443599 passed. In the audit, 199
of the ended jobs had f = 0, 138 were chains and 21 had 4 s steps. One submission came back unknown in the one-way split, and
one retry saved it. Every busy came during or just after a split, or from a full disk. The audit has no liars and cannot see
orphans: it shows that the change broke no promise there, not that it cures the stall for which it was made. `StormTest`'s
5,000 seeds were not repeated.

At 1b11950, 345 of the ended jobs had f = 0 and 24 had 4 s steps. Every busy came during or just after a split, or from a full
disk. No submission came back unknown.

The two late answers at 590d5b3 were the first commands of their run, on four cores where six peers had just started. Both were
saved. The manual allows for that if starting and compiling take over 6 s, but the record does not show whether they did.

With its gateway and another peer destroyed at the acknowledgement, a job of 1.5 s of CPU ended 1.0 to 6.0 s later, on a
loaded grid (5 times). In mid-run, one of 5 s ended 2.3 to 7.9 s later; near the decision, a single task 0.4 to 2.8 s later.
With long steps filling the grid just after a power cut, the first took 14 and 65 s from its submission, and the second 28
and 34 s. That is within the promise, but slow for a job that should have a head start, and the cause was not traced.
It is the same at f093613: about 39 s each. The five jobs with 4 s steps that were submitted just after the power cut took 128 to 157 s.
At 1b11950 those figures were 32 and 17 s, and 123 to 174 s.

A model of that load in the simulator (ten peers, five loops of 4 s steps, ten of small jobs; 12 seeds) accounts for a part:

| The 1.5 s job | From a new researcher | From one who also runs long steps, as in the audit |
|---|---|---|
| with no faults | 1.7 to 6.0 s | 1.6 to 6.9 s |
| after a power cut, with two peers destroyed | 2.8 to 16 s | 5.3 to 17 s |

A power cut empties the homes, so every open job starts again and looks small, and all compete for the same head starts.
The model lacks the audit's own clients, whose JVMs share four cores with workers of the lowest priority.

## What was broken

| Found by | Fault | Fix |
|---|---|---|
| reading, then two directed simulations | A saved job was said not to exist. No run above met it | eddaf18; see [denied-jobs.md](denied-jobs.md) |
| the first run | A retry with no ticket made three requests in a row, each with its own time limit | one deadline, 01322b2 |
| the third run | The client's 8.5 s began after the command had started and compiled the job, which took up to 6 s on a saturated machine | that time is deducted, 266e05e |
| a trial of the HTTP API | A lab of three owners saved a job at collusion 4, which it could never certify | busy, f71640a |
| reading, then eight real peers with `disk_mb = 1` | At their quota, keepers still offered seats: the test write replaces a row, and so always fits. Every job was signed and then got "no answer", never busy. A full drive did give busy, and so does the simulator's disk, which fails every write | keepers hold back a tenth of the quota, ec88857. With `disk_mb = 2`, 18 jobs ended and the rest were busy, with no failed write |
| a benchmark's cold starts | Peers that each met one first contact could stay two grids for half an hour | they go on dialling the others, 44d2aac |
| chaos seeds 451721 and 452390 | **A saved job never ended.** Peers with full disks had given a task back four times, so it was held for 10 s. Each new holder of its parent began that wait afresh, and idle peers take a deep task over every 8 or 9 s. 3f45c1d has the fault too; 13,600 earlier seeds had missed it | a snapshot carries the time already waited, 1b11950 |
| reading, then the simulator | Each entry of a renewal could send a holding to rest or wake it, and every thief below it too. One message from a lying lender drew 2,017 renewals from honest peers in a second, where 25 are usual | a holding goes to rest once a tick at most, 2631109 |
| reading, then the simulator | An idle peer sent a watch, and so a dial, to whomever an introduction named: 1,000 a second, where a real peer dials 50 | 20 a second, 6fe272e |

A reported stall of 8 peers with one liar was no fault. Once the liar was shunned, seven owners remained, and the missing
jobs had all been told busy.

## A second reading of the half-saved design

The reader had written none of it. The storms are one-off variants of `StormTest`, at 590d5b3.

| Question | Tried | Finding |
|---|---|---|
| Is an acknowledged job lost when seats on trial are dropped? | 1,500 storms with room for two jobs, and bursts of up to eight | No: all signed jobs were saved and ended. A seat on trial gives no receipt, and has no vote to forget |
| Is a job decided twice by a replay? | 1,000 storms with a retention of 20 s, and an old ticket replayed at every fault | No |
| And after its retention? | A job is cancelled while three keepers are off. The retention passes. They return, and 0, 1 or 2 others restore a backup from before the end | **With two backups, yes**, in 3 of 3 seeds: it runs, and gets its value. Five holders let the others catch up from nothing |
| Does a job run after busy? | reading; the storms | No. Only `Reservation` says busy, and it signs nothing |
| Is there still an explicit busy? | full drives on five machines; the quota | For drives, 165 of 165 submissions. For the quota, no: see above |

The third was first written down as a limit, and is now fixed: see [tombstones.md](tombstones.md).

## Other new parts

| Part | Tried | Finding |
|---|---|---|
| Metering rewrites | `quarry run` shares them with the grid, so neither checks the other. 150 random programs of 60 methods each (nested and labelled loops, counters at the ends of `int`, limits that throw, `sin`, `cos`, `exp`) ran metered and as plain Java | all equal |
| Shortcuts over chains | 60 rounds on real peers, ending in a value, or failing in a leaf, a round or a continuation | value, error and path equal those of `quarry run` |
| Pauses, and a worker that walks ahead | the runs above. In the first, peers paused steps 5,479 times in 40 s | nothing |
| `first` | reading | It keeps ready tasks from idle peers on purpose. Now a stated exception to the 2 seconds |
| Dated proofs of lies | reading | A host may date a lie as early as its job, so in a job over a week old it is not shunned. Stated; no promise at f >= 1 rests on shunning |
| Witnesses, suspects, the saved member list | reading | A job at f = 0 now needs two owners, which the guarantees did not say. The other two only change who is asked or checked |

## The changes after 3f45c1d

The reader had written none of them. The three faults that turned up are the last three [above](#what-was-broken).

| Part | Tried | Finding |
|---|---|---|
| Tombstones, and what keepers keep | reading; `StormTest` and `LongStormTest`, seeds 450000 to 450999 at ecd8785 and the next 1,000 at 1b11950 | nothing |
| Reservation, rotation, portions of the list | reading; `MessageFuzzTest` with 100 seeds at 6fe272e | nothing. No real grid here was large enough for portions |
| Loans, homes and stealing | reading; `chaos` from seed 450000; `liars` and `bloc` at f = 1, 2 and 3, with 1,200 seeds before the last fix and 900 at 1b11950 | the three faults. Before the last fix, 2 of about 2,400 chaos seeds failed; at 1b11950, none of 10,000. No `liars` or `bloc` seed failed |
| Held reports and `Workers.expect` | the audits; `Factor` with 4 to 2,000 checked tasks on nine real peers at 1b11950 | all equal `quarry run`. Simulated workers do neither, so the sweeps say nothing of them |
| Old data, and two versions in one grid | ten real peers of 3f45c1d under the audit's load. Five restarted on their folders as 6fe272e, as did one client; then all were killed, and gateways destroyed | 74 jobs, no violation. An old peer ignores watches, so the 2 seconds may not hold in such a grid |
| `audit local` at 6fe272e | on four cores, and on twelve | On twelve, 37 jobs and no violation. On four, **3 of 15 answers were late**, at up to 13.3 s, and with 3f45c1d 3 of 20. Even `status` took up to 12 s. The likely cause is that Linux shares cores by session, and all clients had one against the peers' ten |

Left open:

- A member who knows a task that a peer holds can still make it dial whom they like, through a loan's earlier tickets.
  By reading, nothing limits that but the 10,000 packets a second of one member.
- A peer with a full disk goes on asking for tasks and giving them back: seed 452390 had 757 such troubles. A task that
  meets four of them waits 10 s or more.

## Tests whose demands changed

| Test | Against what it replaced |
|---|---|
| `StormTest` | Stricter: no job may stay unknown or be refused, and none that is signed may be told busy |
| `SubmissionTest`, the burst and the disks that fill | They expect "no answer" and then a saved job, where they expected busy or refused. That is less to the user, but explicit, and right by the exit statuses: busy would be false of a job that can still run. The burst had lost its demand that a busy job never runs; it has it again |
| `LiarsTest.aGatewaysFalseWord...` | The same: the forged refusal follows the new format |
| `LiesTest.liarsWhoAgree...`, 8 seeds to 16 | The defended half is stricter and the control looser, and the seeds changed after a failure. The claim holds on 128 fresh seeds: liars won 30 with no defences, and 0 with them |
| `LiesTest`, audits at f = 0 | Stricter: two tests replace one, and both also demand the right answer |
| `HeapTrimmerTest`, 64 MiB to 150, and 5 minutes to 20 | Looser, following a deliberate change. It still fails with no trimming, by its author's figure of 305 MiB. No promise rests on it |
| `LabTest`, `VolunteerCommandsTest`, `WorldTest` | New options and wording only |
| `LiarsTest.aReplayOfAForgottenJob...` | Stricter. With the tombstones erased it makes the old demands, and with them no keeper may even take the seat |
| `StormTest`, split up for `LongStormTest` | The same faults, draws and demands |
| `BusyCoresTest`, 6623e59 and 5ca489f | Changed twice after a failure: it counts fewer checks against a sixth in place of a quarter, and sums four seeds, as seed 1 alone fails. The claim holds: 24 seeds give 115 checks against 1,688, and 113 against 1,651 before 530d0ba, each with one seed over the limit. With held reports ignored it fails, 272 against a limit of 45. Kept |
| `RivalsTest`, with seeds 1, 4 and 5 for its sleepers | New. Seeds 1 to 24 pass, and so do six fresh ones for its chains |
| `RevivalTest`, `FindingWorkTest`, `MergerTest`, `MembershipTest`, `WorkerRunTest`, the Python tests | Cases and demands were only added. Watches count as requests, so the limits on those still bind |
| The lab's drills | The retention drill got 120 s in place of 60 for a busy machine; a record that stays is still a violation. `DrillsTest` leaves out the freeing after a sleep, the expiry and the `quarry` command, which only the full drills play |
| The simulator's `NetworkLoad` | Leaves out peers that are still copying the list. That lowers the published peak, which says so. No test reads it |
| The simulator's false gateway | Stricter: it also swallows submissions, and gives other jobs' receipts and ends |

## Two rules that the keepers' storm test did not demand

In 1,500 seeds of `StormTest` at 01322b2, 788 of 19,500 submissions first came back unknown. One retry, after the faults,
found 670 saved and 112 refused, and left 6 unknown. Another 12 were refused at their first attempt, and two of the 124
refused jobs had run. Both were first written down as limits, and are now fixed: see [half-saved-jobs.md](half-saved-jobs.md).

With denials counted as losses again, chaos seeds 1 to 1,000 at 01322b2 gave 3,990 jobs, 27,196 faults, 3,702 lies and no
violation.

## Mistakes of the audit itself

- Its copy of an old disk was not synced, so the first run's power cut emptied those two peers' keys. They stayed down,
  and the other eight finished the run.
- The judge took `cancel` with status 3 for an undocumented reply, once, in the third run. The manual gives that status
  for a job that is still running, so the judge was corrected.
- `lost` at first passed a job whose end was seen once and then vanished. It now needs the last reply to be an end. All
  runs above were judged by the stricter rule.
- A test of graceful leaving failed when job IDs changed. In 10 of 480 leaves the keeper had been the first to see its
  hand-over decided, and exited 10 to 20 ms before the others did. It now stays for 50 ms more; the test is unchanged.

## After the rewrite of the work core, the payloads and the keepers

The checker had written none of them. Each run had 12 one-slot peers on one shared machine, which was overloaded. There were no
liars and no splits. Killing every peer stood in for a power cut, so no unsynced write was lost.

**Faults**, in 270 s: two peers killed, three paused for 18 s, all workers killed, two old disks, three times two empty disks,
six paused for 12 s, and twice all killed. Beside the audit's `load` and `crunch` ran four jobs with data: a captured array of
8 MB (also with a planned failure), rounds over a state of 3 MB, slots of 3 MB read by `any` and `first`, and a sort with a result
of 4 MB. About a quarter were asked to cancel, and resumed if that won. Each end was compared with `quarry run`, read again
after all faults, exported and verified.

| Commit | Audit: submitted, ended, busy | Violations | Slowest answer | Data jobs saved | Resumed | Wrong or changed | Lost |
|---|---|---|---|---|---|---|---|
| f400d3a3 | 79, 78, 1 | 0 | 8.9 s | 69 | 10 | 0 | **1** |
| cb174f09 | 91, 89, 2 | 0 | 8.2 s | 81 | 14 | 0 | 0 |
| ee6828f5 | 103, 97, 6 | 0 | 6.8 s | 86 | 7 | 0 | 0 |

| Fault | Cause | Fix |
|---|---|---|
| **An ended job's value was lost.** The audit's own jobs have small values, and could not see it | A fetched payload of one chunk has no index, and the check after a restart demanded one. Only copies that a peer had made itself survived | c3b32df1 |
| With no fault, a chain with data stalled to make values again that live peers held | A home keeps an ended task's fact without its payloads' holders | c62a312b asks the voters. A trial of that lost 0 payloads in 77 rounds, against 2 in 14 |
| **A blackout cost 26 s of work** at f400d3a3, where 15 s is the aim | Not proven. The job went back to where it had first stalled for a payload | not seen again in five blackouts, at c3b32df1 and later |

**Finished work**, at ee6828f5, by the fraction that `status` reports. Two chains were killed at 51% and went on from 47%, which
was 3 to 4 s earlier. A tree was killed at 43% and went on from 43%, with 12% reported as rework. The chains were then cancelled at about 80%, and
`--resume` went on from there. The tree was stranded by destroying 8 peers, and resumed. All three gave the right value.

**Answers**, at f400d3a3 and ee6828f5. The 14 examples and 16 jobs that once gave wrong values equal `quarry run`, in 62
submissions, and nobody was shunned. Fifteen of the 16 give the plain value, and a static tally fails with its line.

The `retention` drill passed at ee6828f5, with 16 peers. The checker's limit of 7 minutes had cut an earlier run short.

**A test whose demands changed.** `RivalsTest`'s hijacker now pools four seeds. The share is the same, but one seed may use the
whole allowance of 4, where seed 1 was allowed at most 1. It took 0 tasks with 59 tickets.

Left open:

- `profile` of a job that was resumed after a blackout gave a span of 988 s, for 76 s of work.
- After a blackout, a chain still reports for a few seconds that its data is at no peer.
- That chain has 8 tasks of 0.14 s and 400 KB in each round, and mostly ran on 1 to 4 of the 12 peers.
- `status` says that other jobs have the cores when there is no other job.
- The `pairs` drill has no verdict: the checker's own limit of 7 minutes ended it, still at work on the overloaded machine.

## On separate machines, with data, searches and liars

The checker had written none of the code. Each run had 13 one-slot peers on nine virtual machines of 2 cores, three of which also ran
the clients. A power cut dropped unsynced writes: a marker file came back empty on every machine. Liars were the lab's, and were pardoned
every 15 s so that they could go on.

Beside the audit's own jobs ran 38 cases of 13 kinds. Five kinds carry megabytes: a captured array, a matrix, rounds, slots and a sort.
Eight are searches: branch and bound (with ties, and with nodes that throw), games and shared tasks. Each end was compared with `quarry run`,
which for the two searches with ties was compared with a plain solver. A fifth of these jobs were asked to cancel, and resumed if that won. Every end
was read again after the faults, and 24 in each run were exported and verified. The audit's judge gave the verdicts; the added jobs are not in the repository.

| Commit | Faults | Submitted | Ended | With data | Searches | Busy | Broken |
|---|---|---|---|---|---|---|---|
| e5c6e32b | pause, killed workers, two old disks, twice two empty ones, two-way, one-way and three-way splits, 3% loss, a power cut of one machine and two of all, one inside a split | 376 | 325 | 100 | 138 | 39 | **6 late** |
| e5c6e32b | one liar with 20 lies in turn; pause, splits, old, empty and full disks, a power cut of one machine, and of all on slow disks | 420 | 384 | 114 | 149 | 30 | **1 refused** |
| 1fe41fd7 | six power cuts of all in 150 s, two of them with two disks lost. The last reading was by fdc36816 | 296 | 264 | 207 | 0 | 3 | 0 |
| 1fe41fd7 | two liars who agree, at f = 2; a split, a power cut of all | 146 | 123 | 37 | 52 | 19 | 0 |
| fdc36816 | kill, pause, killed workers, two old and two empty disks, the three splits, 3% loss, two power cuts of all | 286 | 248 | 78 | 109 | 29 | 0 |
| fdc36816 | one liar with 14 of those lies; a split, old, empty and full disks, a power cut of all on slow disks, and then two machines destroyed | 280 | 250 | 80 | 108 | 26 | 0 |

No job was wrong, lost, changed, denied or doubled, none ran after busy, and only liars were seen to be shunned. The other submissions got no answer
before signing, or their client lost power. At fdc36816 the slowest answer took 9.3 s.

| Finding | Cause | Outcome |
|---|---|---|
| **A good job was refused**, as a split began | The last gateway to say no had the last word, so one liar was enough | fdc36816 needs more refusals than there may be liars |
| Six answers took 10.1 to 11.8 s; all were saved | Five were first commands, started together on 2 cores. The manual allows for that if starting takes over 6 s, which the record does not show | none since the clients start 2 s apart |
| **`lab run needle --peers 12 --tasks wait --duration 40s` reports waits of 4.9 to 11.0 s** in three seeds, where 4a4ff4d gives 0.09 s | No first run or check waited: in the two records that were read, the long ones start within 0.3 s of each other. By reading, each keeper's backup of the root counts as ready, and the only idle peer may not take it | open at fdc36816. The measure does not show the 2 seconds for long steps |

**The 2 seconds** cannot be seen from outside. On one machine, at 326f17be and 1fe41fd7, the lab's `pairs`, `search`, `gateways` and `overload` had no
violation and waits of at most 0.6 s. In the simulator, `needle` had 1.3 s and `storm` 0.3 s. Chaos passed 300 seeds from 910000 at 326f17be, 500 from
920000 at 1fe41fd7, and 100 each from 940000, 941000 and 942000 at fdc36816.

**Upgrading**, at e5c6e32b and fdc36816. A grid of nine peers of 4a4ff4d ran 20 jobs, and restarted on its folders. All 20 results and exports, a
cancelled job, the lists, the operator's folder and an unused invitation opened. The old manual's jobs and its Python, Java and HTTP examples gave
their old answers. As the changelog says, an unfinished job fails with "runtime retired", `Integrate` differs in its last digits, and sets no longer arrive
sorted. `replay` refuses a job that failed under the old release.

**Tests whose demands changed** since 0c82f37. Those not listed only gained cases, or follow a renaming.

| Test | Against what it replaced |
|---|---|
| `InliningTest` | Was weaker: it passed any number of calls that failed their task, and shared objects in one job of four. Both are mended |
| `PayloadTest` | **Looser:** the largest message may take 24,000 bytes, not 20,000. No promise rests on it |
| `RivalsTest`'s hijacker | Still may take no task that it was asked about. It needs 8 jobs for the 40 tries that 4 gave, and now attacks children too |
| `SearchTest` | Its trees get ticks of 15 ms, not 3. With 3 all answers are right too, but 308 steps miss the floor of 480 |
| `PayloadJobsTest` | Tries up to ten seeds until a value can be destroyed. Every try must end, and a lost result has its own test. As strict |
| `CountTest`, `EngineTest`, `TravelTest`, `ProcessWorkersTest`, `MemoryTest` | Follow deliberate changes, and are as strict about the new rules |
| `CodecTest`, `CheckTest`, `CancelTest`, `UnrepeatableTest`, `WorkTest`, `SmallJobsTest` | Stricter |

Not covered, or left open:

- The many power cuts and the two liars were not repeated at fdc36816, whose code differs by two small commits.
- Grids of over 16 real peers, clock skew, roaming, values of over 8 MB, a flood on separate machines, and the `every-pair` and `retention` drills.
- With no liar, one task at fdc36816 logged "checkers could not repeat its result", under packet loss after a power cut. Every job ended rightly; the cause was not traced.
- At e5c6e32b, a peer with a full disk logged `work_payloads_lost` about 20 times a second until it had room.

## After the last fix

One run at ed92d29, by a model that had not written the code: 12 local peers, seed 530626950, 150 s of load with many cancels. Peers were killed, paused and given old and empty disks,
and then all were killed. There were no liars or splits. All 312 jobs ended (218 done, 27 planned failures, 67 cancelled), with no violation.
[Cancelled jobs' profiles](status.md#a-cancelled-job-lost-its-profile) can still fall short.
