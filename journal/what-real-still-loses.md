# What `real` still loses

**The problem.** `real` on 16 cores stays under 0.4.0 and far under its target of 0.47. [The last attempt](goodput-0.6.md) tuned many small things. This one looked for whole items to remove, and found one, which is not mended.

## Where the time goes

0.4.0 (`75ea438b`) and the code of this entry ran side by side on the halves of 32 AMD EPYC cores, and changed halves for each seed. No job was wrong, lost, changed or late.
On the seed 73301 the machine waited for its processors 28% of the time, and both were cut off after 330 s. On 73302 it waited 5%, and on 73303 hardly at all.

| Core-seconds | 0.4.0, 73302 | Now | 0.4.0, 73303 | Now |
|---|---|---|---|---|
| **Goodput** | 0.386 | **0.368** | 0.409 | **0.366** |
| Median slowdown | 5.1 | 6.8 | 3.4 | 5.4 |
| Seconds; the least, which is twice the plain programs over 16 | 125; 87 | 130; 86 | 100; 76 | 110; 75 |
| The plain programs | 695 | 686 | 610 | 599 |
| First runs and checks | 1,321 | 1,325 | 1,159 | 1,196 |
| of which `Duel`'s first runs, beyond its plain program | 51 | 48 | 95 | **124** |
| Repeated and abandoned steps | 113 | 63 | 49 | 45 |
| Peers' own threads | 154 | 153 | 113 | 134 |
| Peers' compilers, collectors and other threads | 72 | 102 | 59 | 91 |
| Workers' compilers | 74 | 62 | 52 | 53 |
| Workers' starts, loading and collectors, and rewriters | 19 | 56 | 19 | 51 |
| Idle, with the cores of slow, paused and dead peers | 201 | 258 | 140 | 169 |

Steps have 4 cores in the first 6 s, where 0.4.0 has 7 or 8: every researcher's workers start then. They have 8 to 10 for the next half minute, and 14 only in the second half.
One or two cores are idle throughout, and the last 6 s are the only tail.

**First runs and checks alone allow 0.50 to 0.52.** For 0.47, all else would have to fall from about 500 core-seconds to about 100.

## The one large item: a narrow job becomes the tail

`Duel` is an and/or game of four to six positions, so few of its tasks are known to be needed. In a run of 16 peers on six cores, the largest one had 31 core-seconds of first runs in the first 160 s.
It was then alone, and the idle cores ran 44 s of it in 20 s. Its plain program takes 47. So the tail shows as needless first runs, and not as idle cores. With metering, `Duel`'s excess is 3 to 8% of a run, and 0.4.0 has it too.

I first took it to be starved, but that is about its researcher's share. It ends last because it is large, and the least served job goes first.
A job that holds tasks back as speculative could go before wide ones, which can fill any tail. That would cost other jobs their turns, and was not built.

## Four rules for `Duel`, none kept

`Duel` is over a quarter of the plain work, and its first runs take 1.2 to 1.8 times its plain time. Pairs of runs went side by side, one for each figure. The rules are in `9abc7b63`, and the next commit takes them out.

| `Duel`'s first runs in core-seconds, and the goodput | Seed 41001 | 41002 | 41003 |
|---|---|---|---|
| As it is, with various flags | 366, 0.356; 288, 0.365 | 241, 0.381; 245, 0.375 | 314, 0.379; 302, 0.374 |
| A: only the next input of an `any` counts as needed | | | 341, 0.336 |
| A and B: a busy core gets no speculative task | 341, 0.363 | | |
| B and C: a job with speculative tasks counts a 32nd of its service | | 241, 0.380 | |
| A, B and C | 351, 0.356 | 209, 0.404 | 316, 0.357 |
| D: what a speculative task's trial spawns stays speculative | 315, 0.381 | | 319, 0.365 |
| All four | 354, 0.357 | | 326, 0.348 |

One run gained, and the same rules gained nothing on the other seeds. A makes a quarter more steps. `Duel` ended last, or with the last, in every run, even with C.
From the code I was sure of D: a trial's eldest child is an ordinary task, so thieves take up a branch that may be needless. That is so, but it is not the cost.
The one source that no rule touched is the idle core, which gets the largest speculative task after 300 ms. That is the next suspect.

The usual inlining is back, with stacks of 2 MiB. In two pairs the peers' threads took 173 and 144 core-seconds against 207 and 169, and their compilers 65 and 62 against 45 and 41. That is a net gain of under 1% of the cores.
The second pair also had a young generation of 16 MB, which saves 5 core-seconds of collecting and was not worth the memory. Larger first heaps for workers, and no huge pages for them, changed nothing.

## Why a message costs half a millisecond

Each event on the peer's thread was timed, in `real-calm` on 8 peers and six busy cores. An event is **cold** if the thread has slept for 2 ms before it.

| Event | Share of the thread | Cold: number, µs | Warm: number, µs |
|---|---|---|---|
| All | | 64,600, 960 | 222,700, 230 |
| A worker's report | 11% | 8,100, 1,040 | 5,600, 660 |
| Writing to a link | 9% | 3,900, 530 | 78,000, 110 |
| A deposit at a home | 5% | 2,100, 1,680 | 2,300, 1,020 |
| A keeper's stand | 4% | 3,000, 570 | 13,500, 210 |
| A loan's renewal | 4% | 1,100, 1,040 | 4,700, 630 |
| A heartbeat | 1% | 1,300, 360 | 4,400, 120 |

A wake-up costs about 0.4 ms, which is a quarter of the thread. The scan that ends each event is a fifth, system calls are 7% and signatures 3%. The rest is the quick compiler's code, with a call for every small method.
Nine messages in ten are periodic, and no kind has a twentieth of the thread. With faults on 16 peers, stands are a fifth of the messages and 5% of the thread, or about 8% with their writes. So no hand-over at all would gain under 0.005.

## Flags, compared in one grid

Separate runs differ by a tenth, which hid these gains before. Here two peers of eight had each set of flags, and like events were compared. The two of a pair agreed within 6%.

| A peer's JVM | Like events | Compiling in a minute, s | Kept |
|---|---|---|---|
| inlines methods of 10 bytes | 1.00 | 3.0 | |
| **inlines 35, as is usual** | 0.86 | 4.3 | yes, with a larger stack, since [it overflowed the old one](bugs/deep-value-overflows-the-peer.md) |
| 22 | 0.91 | 3.5 | |
| 35, and compiles 3 times sooner | 0.84 | 4.9 | |
| 35, and 5 times later; 20 times later | 1.01; 1.18 | 2.9; 1.8 | |
| 80, and 5 times later | 0.94 | 5.9 | |
| 10, with [ordinary classes for lambdas](goodput-0.6.md#what-gained-nothing) | 0.96 | 3.0 | |
| 35, with those | 0.81 | 4.3 | no: 226 lines that rewrite the jar, for 0.6% of the cores |

Inlining pays once a peer's thread has worked for 9 s, so it gains nothing in `real`, and a seventh of the thread in any longer run. A new peer takes 4 MB more.
In the usual 48 MB for code, a peer made three full collections in its first minute only because that had grown. With 200 MB reserved it makes none, and its collector took 0.33 s against 0.54.

## Not built

| Idea | Why not |
|---|---|
| An ahead-of-time cache with profiles | Reasoned, not measured. JDK 25 stores no compiled code, so a profile only has the same methods compiled sooner. That would move a peer's compiling out of the timed part, and save no user anything |
| A busy peer reads its links every 25 ms | Reckoned from the table at a fifth of its thread, or 2% of the cores. Every round of dependent tasks would wait for it |
| Fewer workers | A simulated run used 103, of which about half began with a loan, three tenths with a check and the rest with a root. No one rule removes most of them |

## A job alone

The scoreboard's job `alone` had grown slower. I suspected the workers' new compiler flags. With the old flags, it took as long.

| Seconds on 8 peers | `e7896d24`, six seeds | `d606c8d3`, four | with the old flags, two |
|---|---|---|---|
| `Outbreaks` | 2.3 to 2.7 | 4.2 to 5.3 | 4.5 to 4.8 |
| `Bootstrap` | 3.2 to 5.2 | 5.6 to 6.4 | 5.3 to 5.8 |
| `Align` | 3.6 to 3.9 | 5.2 to 5.4 | 5.0 to 5.2 |

A chart of each peer's steps showed one peer checking from start to end, while the others waited. From a researcher's second job on, checkers came from [the job's own deck](hosts-check-each-other.md), in which a thief knows only its lender.

| One run each, 8 peers on six cores | `Outbreaks` | `Bootstrap` | `Align` |
|---|---|---|---|
| As it was | 5.8 | 7.2 | 5.8 |
| The deck is left once its peers say that a check must wait | 4.9 | 5.6 | 5.8 |
| No such deck | 3.2 | 4.4 | 5.2 |
| No such deck for a job that has been lent, unless the grid is divided | 3.2 | 4.7 | 4.9 |
| **The same, and only while no other job's tasks wait on the peer** | 3.7 | 5.2 | 5.0 |

The fourth rule cost a full grid what the deck had gained. One researcher's 200 jobs took 86 s against 74 with the old rule, and then 71 s against 66 with the last one.
Sixty simulated jobs at once had 162 checkers in all with the old rule, 299 with the fourth and 165 with the last. The last two rules should not differ for a job alone, so I take their rows' difference for noise.

## The large tree, and a newcomer

Ten peers on six cores ran a tree of 54 million tasks, once each, and a build shared the cores for some seconds of the first two rows. Every value was right.

| | Seconds | Over twice the first runs on six cores | First runs; checks; peers, in core-seconds |
|---|---|---|---|
| Calm | 95 | 1.9 | 151; 219; 99 |
| 12 kills, aimed at the root's holder | 126 | 2.2 | 168; 223; 163 |
| With tasks half as long: calm; 4 kills | 37; 39 | 1.7; 1.8 | 66; 63; 56, and 64; 61; 63 |

**Both targets are missed,** which are 1.15 and 1.5. With kills, the last 5% of the tasks took about 27 s, in which three peers were killed. Each loss of the root's holder stops the count for 5 to 10 s. Only 5% of the work ran again, and the peers' own time rose most.
Calm, the peers take a fifth to a quarter of the cores, with only 18,000 messages in the shorter run. Their threads spend it on steps: starting them, their reports, and their batches. I suspect that each cut of so irregular a tree leaves many tiny siblings, each a step of its own. The steps were not counted.
Why the longer run's checks cost 1.45 times its first runs was not traced.

A peer that came back empty to 5,000 ended jobs had them after 43 s. None of 73 submissions failed meanwhile, and the slowest answer took 3.7 s.

## Beside Ray and Dask

Each system had eight nodes of one slot on six cores of a busy machine, for one short run. So these do not replace [the published figures](../docs/performance.md#trees). They are the leaves' CPU time over that of the six cores, at f = 0.

| | 1,536 leaves of 50 ms | 4,096 leaves of 5 ms |
|---|---|---|
| Quarry | 0.74 | 0.46 |
| Ray | 0.85 | 0.44 |
| Dask | 0.84 | 0.49 |
| Quarry over the better; the target | 0.86; 1.1 | 0.94; 2 |

**Both are missed.** No profile of these runs was taken.
