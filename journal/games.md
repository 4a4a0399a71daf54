# Where a game's surplus visits come from

**The problem.** `Score 7 6 32` made 4.39 billion visits on 16 cores, where the plain solver has 0.69 billion nodes, and was 2.0 times as fast. The aim was 5.3. [Teams](teams.md) have since replaced this way for most games.
[The first entry](search.md) has the design.

**The method.** `GridModel`, among the runtime's tests, runs the real engine as 16 workers on one thread, each with its own table. Time is visits, a steal is free, and the proof is checked at the end.
Steps have about 50,000 visits, and the adviser's spare fuel was cut to a twentieth to match. *Cores* is 16 times the elapsed visits, without the checks.
All figures are millions of visits, from single runs with one seed. None was timed on idle cores.

## The parts

The rules are asked twice about a position that is expanded, so one thread already makes 1.6 visits for each node of the plain solver. That leaves four times. On `Score 6 6 3`:

| One thread | First runs on 16 | Of those, in the proof | Checks | Idle |
|---|---|---|---|---|
| 43 | 268 | 76 | 36 | 38 |

So **72% of the first runs are not needed**, and cold tables make the rest about twice as large. The earlier guess, that peers mostly search the same positions, is the smaller half in this game.
The cause is the order of moves. Of the positions that have a refutation and take over 20,000 visits, the first move is the refutation in only 44% here, and 27% in `7 6 44444`.
Young Brothers Wait takes one failed move as a sign that all will fail. It then starts all the others, and does so again below each.

## Ordering moves in the engine: all worse, or no better

A plain copy of the engine's search, on one thread. It saw only the words of a position.

| Order | `Score 6 6 3` | `Score 7 6 44444` | `Reversi` |
|---|---|---|---|
| the author's | 42 | 430 | 89 (`22 2`), 21 (`20 5`) |
| the table's refutation first | 42 | 429 | 89 |
| history of moves; fewest replies first | no end in 100 s, against 51 s for all three | | |
| a value learnt from windows of bits, and the move's index | 45 | 315, but 10% more time | 137 |
| the same, with a learnt cost | 46 | 383 | 86 |
| Monte Carlo tree search above 100,000 visits | 77 | | 46 against 21 |
| a search of each side's first two moves picks the first | 35 | 453 | 23 against 21 |
| the same with three | 51 | 378 | 31 against 21 |
| probes from 0 outwards | 35 | 493 | 18 against 21 |

The learnt value raised the first move's share to 55% and still made more visits. Most likely a fixed order steers many lines into the same positions, and a changing one loses that.

## What to start, and when

| On `Score 6 6 3` | Cores | First runs | Checks |
|---|---|---|---|
| younger moves wait for the eldest, as in 0.3.0 | 306 | 268 | 36 |
| they wait for whichever move was cut | 324 | 258 | 38 |
| and thieves take the leftmost | 318 | 250 | 38 |
| they wait for two moves | 492 | 153 | 44 |
| the first eight plies go in sequence | 772 | 106 | 48 |
| told who wins: the winner's moves go in sequence | 307 | 162 | 38 |
| **and the loser's all start at once** | 193 | 148 | 43 |
| the second row, with entries of 2,000 visits shared unchecked after each step | 175 | 112 | 48 |

Waiting alone turns waste into idle cores. Sharing gains 1.75 times, but a host may not sign what rests on hearsay, so it would have to walk the proof again: 175 + 48 + 48 against 306 + 36, or 1.26 times.
Sharing only the refuting moves is safe, and gained 9% on `Score 6 5 -` (57 against 62). Neither was built.

## Guessing the winner

Knowing who wins a probe gains 1.6 times, so a worker guessed it from who had won most of its larger searches, and named the guess in its cut. It lost.
In the long probes each side wins 45% to 55% of those searches. The commit is "Try splitting a probe by a forecast of its winner".
The two games in `benchmarks/games` were first run for this table, and nothing was tuned to them. Their scores agree on 1 and 16 workers, and were not compared with another solver's.

| Job | One thread | 0.3.0: cores, first runs, in the proof, checks | With the guess: cores, first runs |
|---|---|---|---|
| `Score 6 6 3` | 43 | 306, 268, 76, 36 | 365, 186. From the step's own searches alone: 398, 370 |
| `Domineering 6 7` | 22 | 111, 101, 78, 78 | 114, 93 |
| `Kalah 4 13` | 4.0 | 19, 13, 6.8, 8.1 | 29, 7.8 |

`Domineering` loses in the other way. Little of its work is needless, but separate tables make its proof 3.5 times one thread's whole search, and its checks as large again.

**What is left to try.** Keep transpositions on one worker, for checks too.

## The cost of a visit

A visit took about 165 ns in the engine and 87 in the plain copy, on a busy machine. The rules and the table's lookups each have about a quarter of the samples, and nothing else has over a tenth.
Fetching all the moves' entries at once gained nothing, for the second time (8.4 s against 7.8).

Of 13.0 million looks into the large table on `Score 6 6 3`, most were for a position's moves, and few of those hit. They are now made only at plies whose searches average 200 visits, in place of 32.
That leaves 5.7 million looks, for 4% more visits, and 9.8 s against 10.3 in single runs, which is within the noise. Keeping only searches of 100 visits gave 3.0 million looks, 18% more visits and 9.6 s.

## Fewer probes

A second model, a plain copy of the search, ran seven small instances of Connect Four, Reversi and Domineering, with steps of a thousandth of one thread's search. It was thrown away.
The figures are core time and checks over one thread's visits: geometric means of single runs.

| Change | On 16 workers | On one |
|---|---|---|
| none | 8.1 | 1 |
| thieves take the task that is likeliest to be needed, anywhere; holders leave their own for it too | 7.8; 8.1 | |
| the third and later moves, or all but the next, only for cores with nothing else | 8.9; 8.3 | |
| told who wins | 7.6 | |
| others' entries order the moves, which is safe | 7.8 | |
| others' entries are believed, which is not | 5.6 | |
| a long first move is interrupted to try its siblings briefly, five ways | 10.5 for one of them | 1.8 to 8.8 |
| **probes go outwards from 0 by doubling** | 5.6 | 0.88 |
| told the score, so only two probes | 4.1 | 0.82 |

On five of them, stealing from the last victim, stealing the leftmost, and giving no task to moves that the host's table knows each changed 2% or less. Steps a third as long lost 8%.
Steps that start short and grow gained 5% on a search of a hundred steps.

The wrong guess was that scheduling mattered most. The order of probes had only been judged on one thread, where a needless probe fills the table for the next. On a grid it is searched by other workers, and checked.
`Domineering` asked whether its score was above 18, 9, 5, 3, 2 and 1, which is one search six times.
`Thresholds` now asks about 0, 1, 3, 7 and so on, or their mirror images. In a narrow range it first rules out the outer quarters, so that a quick win stays quick.

The real engine in `GridModel`, with ticks of 1,500 us, on instances that played no part in that choice. Cores and checks, with this change alone:

| Job | Scores | Before | After |
|---|---|---|---|
| `Kalah 4 12`, `5 12`, `6 11` | 6, 8, 7 | 8.4, 8.6, 7.2 | 6.1, 12.0, 5.5 |
| `Reversi 18`, seeds 7 to 10 | -48, -16, -2, -8 | 49, 13.5, 9.4, 5.4 | 38, 14.2, 6.5, 6.6 |
| `Domineering 6 6`, `7 5` | 1, -1 | 19.8, 8.5 | 6.8, 5.4 |
| `Score 7 6` from `44536217`, `12344321`, `77441523`; `6 5 34` | -2, 6, 1, 0 | 89, 14.2, 61, 16.5 | 100, 12.9, 33, 9.6 |

The mean ratio is 0.77, and four of thirteen are worse. Scores of -1, 0 and 1 gain most.

On real peers, with both changes: 16 peers on 16 cores of an AMD EPYC at f = 1, with a second such grid on its other 16. Seconds, as the median and range of three alternate runs.

| Job | Before | After |
|---|---|---|
| `Score 7 6 32` | 80 (62 to 80) | 71 (68 to 76), so **no gain is shown** |
| `Score 7 5 -` | 14.7 (13.7 to 21.7) | 8.5 (8.1 to 9.1) |
| `Domineering 6 7` | 12.6 (11.4 to 13.8) | 10.8 (9.2 to 11.8) |
| `Kalah 4 15` | 8.6 (7.7 to 11.4) | 6.6 (5.8 to 7.2) |
| `Reversi 20 5` | 5.5 (4.7 to 6.5) | 3.8 (3.7 to 4.1) |

A host's table could suggest better numbers. That was not built, since the numbers decide which failure a search reports, and all peers must agree on that.

## Checks of branch and bound

They still follow the search. On full cores, overlapping them saves only the idle time between the phases, and checks that start before the best tour is known cost more.
[The first entry](search.md#branch-and-bound) could not tell the two ways apart. The runs above also timed the commit "Try checking branch and bound while it searches", which gained nothing.

| `Tsp` | Checks at the end: seconds; workers' CPU seconds | Checks at once |
|---|---|---|
| `36 1` | 5.4 (4.3 to 6.8); 46 | 5.8 (5.8 to 5.8); 50 |
| `37 2` | 7.3 (6.3 to 7.6); 62 | 6.8 (6.7 to 8.6); 64 |
| `38 2` | 9.3 (8.9 to 12.3); 87 | 11.9 (9.7 to 14.2); 104 |
