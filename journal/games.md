# Where a game's surplus visits come from

**The problem.** `Score 7 6 32` made 4.39 billion visits on 16 cores, where the plain solver has 0.69 billion nodes, and was 2.0 times as fast. The aim was 5.3. **It is still a miss.**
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

**What is left to try.** Keep transpositions on one worker, for checks too. Let a needed task take the core of a speculative one anywhere in the grid, which needs no guess, but needs loans to carry a priority.

## The cost of a visit

A visit took about 165 ns in the engine and 87 in the plain copy, on a busy machine. The rules and the table's lookups each have about a quarter of the samples, and nothing else has over a tenth.
Fetching all the moves' entries at once gained nothing, for the second time (8.4 s against 7.8).

## Checks of branch and bound

They still follow the search. On full cores, overlapping them saves only the idle time between the phases, and checks that start before the best tour is known cost more.
[The first entry](search.md#branch-and-bound) timed both ways, and could not tell them apart. That was not repeated.
