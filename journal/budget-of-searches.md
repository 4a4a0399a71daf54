# Where a search's time goes

Each search on a grid has an aim. This entry says which are met, and why the others are not.

## The rows

Each ran on 16 one-slot peers on 16 cores of an AMD EPYC, at f = 1, with the checks and the command's own time. Every value was that of one thread. Workers printed each step's times and visits.
The first three rows are single runs with no other grid, from just before the last changes to audits. The other new times had a second grid beside them. The old code was not timed again.
The series that was to give three honest runs of each game lost its output, and its repeat met a crowded host, where `Score` took 45 s, `Reversi` 43 and `Kalah` 30.

| Row | One thread, s | Grid, s | Ratio | Aim | Cause |
|---|---|---|---|---|---|
| `Score 7 6 32` | plain: 105 alone, 122 beside 12 solvers | 27.5 | 3.8 over the 105 | 4.2, missed | The guess makes 1.9 times the visits, at 0.21 µs for 0.16. Hands idle 7%. The start takes 2 s, and the proof 3 |
| `Kalah 4 19` | 73 | 22.0 | 3.3 | 5, missed | 1.75 times the visits, at 0.62 µs for 0.40. Each walk of the proof adds 0.4 of one thread's visits, 6 s in all |
| `Hex 5 12,7,8,3,4` | 57 | 19.3 | 3.0 | 5, missed | 3.2 times the visits, at 1.3 µs for 1.1. The proof takes 2 s |
| `Reversi 25 3` | 123 | [24.0](teams.md#speed), old code | 5.1 | 5, met then | Its guess now makes 1.3 times the visits. It has no sound new time |
| `Domineering 6 8` | 111 | [66.7](teams.md#speed), old code | 1.7 | 5, missed | Each worker finds the same small positions again, in the guess and in both walks. On four peers of four slots it took about 47 s, and each walk still made three quarters of one thread's visits |
| `Perft 15`; `Perft 16` | plain: 15; 47 | 10.8; 23.6 | 1.4; 2.0 | 3.5, missed | Hosts run [2.5 times the tasks](counting.md), and checkers as many again. Cold workers compile for 12 of 127 core-seconds |
| `Tsp 39 2` | plain: 95 | 22.3, 25.0, 25.4 | 3.7 to 4.3 | 6, missed | Hosts visit 200 to 226 million nodes and checkers 173 to 193, where a proof has 142. A node takes 0.85 µs of a step for 0.56. Peers take a tenth of the CPU |
| `Tsp 39 9` | 276 of CPU time, on a busy machine | 61.5 | | | No beam finds its best tour. Hosts visit 600 million nodes, and checkers 545, since they check under the poor bound. It took 50 s with checks at the end |
| `Score 7 6 -` on 256 cores in four sites, as 64 peers | plain: 515 | 48.3; 55.0 with 64 seats | 10.7 | 25, missed | The team had 55 cores on average, and never over 110. Seats are lent as backups are, about ten a second, and each of five hand-overs of the game's loan cancelled them all. No note was dropped |
| `Score 7 6 32`, a liar from its tenth second | | 22.5, 35.7, 40.6 | median 1.3 over 27.5 | 1.3, not shown | The slowest liar went unseen for 10 s, as only 3% of answers are audited, and the guess made 2,500 million visits. In two runs more than one hand was sent away |
| The same, with the captain killed after 13 s | | 23.8, 24.7, 31.0 | 0.9 to 1.1 | 1.3, met | A new term began within 1.5 s |

Since these runs, [seats fill at once and stay when the captain changes](teams.md#filling-the-seats), and [contradictions find a late liar](teams.md#contradictions-find-a-late-liar).

## On the release's code

[Performance](../docs/performance.md#searches) and [scale](../docs/scale.md#256-cores-in-four-sites) have the times. The rows for 256 cores, the late liar and the killed captain are met there at the median.
Two of its three runs of all searches had been cut off, so I ran two more, side by side on the halves of 32 cores. Neither stalled, and every value was right. Their runs on one thread differed by up to two times, so only the grid's seconds are given.

| `Score` | `Reversi` | `Kalah` | `Hex` | `Domineering` | `Perft` | `Tsp` |
|---|---|---|---|---|---|---|
| 18.0, 21.6 | 20.2, 15.7 | 15.1, 17.6 | 15.6, 13.5 | 63.9, 52.4 | 8.7, 7.4 | 19.6, 15.6 |

**`Reversi` misses its aim because of the guess, and not the proof.** One more run took 22.3 s, where one thread took 82 s. Five times as fast would allow 262 core-seconds.

| Of 357 core-seconds | |
|---|---|
| The guess, with the hosts' walk of the proof | 219 |
| Checks, which are the proof's second walk | 11 |
| Cancelled steps | 16 |
| Idle cores, peers and compilers | 111 |

So the guess costs about 2.5 times one thread's time. With the 1.3 times the visits that were counted above, a visit costs it about twice as much. The last row was not split further.

That run also showed that `quarry profile` books a team's time as rework, and gives the job no work at all. It is not mended.

## Why a team visits twice as much

`Score 7 6 4453` takes 89 million visits on one thread. These are the millions that its guess takes, with workers as threads of one process and notes that arrive at once.
They are single runs on a busy machine, and equal runs differ by up to 15%.

| Team | Visits |
|---|---|
| the captain alone | 84 |
| 3 workers | 119 to 151 |
| 16 workers | 172 to 220 |
| 16, which see each other's claims the moment that they are made | 174 |
| the same, with claims an eighth as large | 133 |
| the same, with claims a 64th as large | 115 |
| 16 with one table | 110, and the proof is free |
| 16, with claims a 16th as large in notes | 200 |

**So speculation costs about a quarter more, and private tables the rest.** Most of the lost entries stand for under a thousand visits, and help only if they arrive at once.
Claims an eighth as large would already be some 300 KB a second for each hand, five times a volunteer's allowance. So no tuning of the captain closes the gap. A peer with several cores has one table for them all.

## Each change by itself

The same kind of runs, in millions of visits.

| Change | Effect |
|---|---|
| What a hand proves goes into the table of its proofs | Both walks of the proof: `Score` 36 to 28, `Kalah 4 17` 59 to 52, `Domineering 6 7` 57 to 49, `Reversi 23 3` 61 to 53. It also made the table of claims simpler |
| The move that refuted at another number goes first | All of `Score`, three runs on quiet cores: 266 to 291 without, 233 to 268 with. `Kalah`: no change. `quarry run` could gain from this too |
| The scout outlives a cancelled step | `Tsp 39 2` on real peers: hosts visited 532 and 573 in two runs of three before. Afterwards they visited 191 to 226 in four runs |
| A hand that was sent away comes back when the next one fails an audit | Not timed by itself |
| A small table for each thread | Not timed by itself |

These gained nothing that the noise did not hide, in three runs each of `Score` and `Kalah` on quiet cores, and were left out:

- Giving a position to the hand that searched it in an earlier probe, or taking an earlier refutation as likely to refute again.
- Errands of 25 ms in place of 80, or one errand a seat in place of two. Each saved 3 to 10% of the visits, but needs a short way to the captain.
- A small table on the heap, with the large one's lines for all moves fetched together (the commit "Keep a game's small table on the heap", which the next takes out). A visit took 217 ns against 229, in two runs each.

## Wrong guesses

- **That speculation was the loss.** A first run with "one table" showed no gain. Its workers shared the memory, but each still had its own keys.
- **That the scout had too small a share.** That can happen, and is mended, but the next run was as slow. A step took the scout out of its worker and put it back at its end, so any cancelled step lost it.
- **That the 16 cores were 8 with two threads each.** Sixteen plain solvers of `Tsp` at once are as fast as one.

## Why the search with private tables stays

A team needs a finite proof with no failure in it. A draw by endless play has none, nor does a game whose answer depends on a failure, and a team that has met too many lies needs somewhere to go.
Those searches must still be cut into steps that a checker can repeat. The search itself is the one that `quarry run`, every proof and every short game use. Only its cut, about 150 lines, serves that case alone.

## At the release

[The manual](../docs/performance.md#searches) has the ranges and the method. These are the runs of `c5290a1e` on 16 cores. They took no budgets, so the causes above were not traced again.

| Job | Seconds | Over one thread | Aim |
|---|---|---|---|
| `Score 7 6 32` | 23.7 | 3.9 | 4.2 |
| `Reversi 25 3`; `Kalah 4 19`; `Hex` | 19.8; 18.2; 15.6 | 4.4; 2.9; 2.5 | 5 |
| `Domineering 6 8` | 67.9 | 1.2 | 5 |
| `Perft 15`; `Tsp 39 2` | 10.0; 17.5 | 1.0; 4.9 | 3.5; 6 |

| `Score 7 6 32` on a new grid, seconds | `9ec1df77` | `c5290a1e` |
|---|---|---|
| No fault | 24.0, 21.0, 21.5 | 24.9, 23.3, 26.3 |
| A liar from its tenth second | 31.2, 26.2, 28.9 | 24.6, 30.5, 27.8 |
| The captain is killed after 13 s | 33.2, 33.8, 30.5 | 31.0, 33.4, 27.6 |

The last liar made 62,769 false claims, where the others made 130 to 312, which was not traced. Every score was right.
Two further runs of all the searches were cut off after 380 s while the machine waited for its processors. They print only at their end, so a stall cannot be ruled out.
