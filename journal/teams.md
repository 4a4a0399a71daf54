# A team guesses a game's score, and others prove it

**The problem.** With [a private table on each worker](games.md), `Score 7 6 32` on 16 cores was 1.5 times as fast as its plain solver. A model showed that shared entries and a merged top of the tree would more than double that,
and [another](hearsay-in-games.md) how a lie could be undone. The task was to build it so that no signature rests on hearsay. [The protocol](../docs/protocol/search.md#teams) says what was built.

## Keeping hearsay out of signatures

| Way | Verdict |
|---|---|
| A step lists the entries that it believed, and its result holds if they do | Rejected on paper. A liar lists its own answer, so nobody can be convicted either, and a checker with a true table may differ from an honest host |
| Today's stealing with shared entries, and a proof afterwards | Rejected on paper. Answers go up through joins, where nobody knows whose they are, so a liar cannot be sent away. The model also gave it only two thirds of the speed |
| Rounds of tasks, with the entries in their outcomes | Rejected on paper. It needs no new message, but a round waits for its slowest, and 17 tasks on 16 cores take two |
| **Steps whose results ignore their work, and a proof that ignores the claims** | Built |

A seat's result is the same seat again. A conference's result follows from its cut, which is any plan at all. Claims live under other keys than proved entries, and only code that chooses a cut reads them.
So an honest peer cannot sign a lie, whatever it hears. The price is a second walk of the proof, since its host must run it too.
The standing loans and the captain's graph came with this at no cost, so the step between (shared entries under stealing) was never built.

The model's claims name their children, so that a lie voids only what rests on it. Here a lie voids all claims, and they stay as advice. That needs one number in an entry and no graph of claims.

The private search stays. `quarry run` needs it, and so do games that fail, repeat or have slow rules, and a search that has met too many lies.

## Speed

These are the first figures. [A later entry](budget-of-searches.md) has each job's budget, and what has changed since.

Each run had 16 one-slot peers on 16 cores of an AMD EPYC, at f = 1, after one small job. A second such grid was busy on the other 16 cores. Times include the checks and the command's own second.
They are the median and range of three runs. `quarry run` ran once, on the same kind of machine with up to 23 other cores busy. Every score agreed with it.
The only number that was fitted to any of these games is the size of a plan, on smaller and larger boards of Domineering.

| Job | `quarry run`, s | On 16 cores, s | Ratio | Aim | Core-seconds: guess; proof; its check |
|---|---|---|---|---|---|
| `Score 7 6 32` | 121 | 29.5 (26.9 to 33.6) | 4.1, and 3.6 over the plain solver's 105 s | 4.2 over that | 328; 29; 23 |
| `Reversi 25 3` | 125 | 24.0 (19.6 to 28.8) | 5.2 | 5 | 274; 24; 17 |
| `Kalah 4 19` | 74 | 22.7 (21.9 to 26.1) | 3.3 | 5 | 204; 49; 43 |
| `Hex 5 12,7,8,3,4`, written afterwards | 44 | 15.7 (12.9 to 19.5) | 2.8 | 5 | 170; 13; 10 |
| `Domineering 6 8` | 113 | 66.7 (62.2 to 81.0) | 1.7 | 5 | 335; 291; 325 |

**Only Reversi meets its aim.** `Score 7 6 32` took [69 to 71 s](games.md#fewer-probes) with private tables. That was not timed again on 16 cores, and the other four never were.
On 4 cores, in single runs, `Hex` went from 54.5 s to 38.8.

- **The guess takes 2.2 to 3.9 times the core time of `quarry run`.** The model has about twice the visits, and a visit is slower when all cores are busy. Two runs of `Score` at the end of a round, as the other grid ran out of work, took 20.4 and 21.3 s.
- **Domineering's proof is twice as long as its guess,** for the reason [below](#the-size-of-a-plan). Kalah's is nearly half of its guess.
- The peers take a tenth of the CPU time, and about 1.5 s pass before the team begins.

In a profile of the guess on `Score`, the rules and the tables each had about a quarter, and nothing else a tenth. A visit took about 210 ns on a busy machine, as in the private search, so one thread is no faster than before.

Small searches gain nothing. Eighteen of about a second each took 8.0 to 9.6 s on 4 cores, against 7.7 to 10.3 before, in three runs. `Score 6 5 -` on 8 cores went from 1.6 s to 2.4, in single runs.

## Liars and lost captains

`Score 7 6 32`, on the second grid of those runs. The aim was at most 1.3 times the 29.5 s above. The liar turns its claims round.

| Fault | Seconds | Median over 29.5 | Hands sent away |
|---|---|---|---|
| one hand in 16 always lies | 27.3, 31.4, 32.5 | 1.06 | 1, 1, 0. The last met no lie, most likely as the liar led |
| it lies from its tenth second | 30.1, 41.0, 57.1 | **1.39** | 1, 2, 3 |
| the captain is killed after 13 s | 30.7, 36.5, 38.2 | 1.24 | |

The late liar misses the aim. An audit believes other hands' claims, so it can blame an honest hand for the liar's. The team then loses a term and a core, and the liar goes on.
Since these runs a claim that contradicts an earlier one is not passed on, and each hand's first answers are audited again in each term. **Neither change has been timed.**
A liar that aims its claims at other hands' positions can still use up the terms, and so force the private search.

### Contradictions find a late liar

Audits are few, and run on one core. But a liar's claims soon contradict true ones, and the captain was already comparing them. In a log of five runs nearly every contradiction had the liar on one side.
So a member whose claims have contradicted those of three members now leaves at once. That costs an honest team nothing, and needs no more of the captain in a large team.

These are runs of `Score 6 6 3` on 16 threads of one busy process. One hand turns its claims round from its 41st report on, and four more begin at their own times. Every run ended.

| | Audits alone | With contradictions |
|---|---|---|
| One liar: its false reports until its last brief | 10, 11, 28, 40, 55 | 0, 1, 1, 2, 4, 6 |
| Proofs that failed | in 3 runs of 5 | in none of 6 |
| Five liars: terms, of the 12 allowed | 12 or more in all four runs | 6, 6, 8, 9 |
| Searches that went on alone | 2 of 4 | 0 of 4 |
| Honest hands sent away, in a run | 1 to 3 | 0 or 1 |

The count of opponents outlives a term, so three liars who frame honest hands are gone after three of them. A liar that lies seldom, or only where nobody else looks, is still left to audits and the proof.

## Filling the seats

On 256 real cores a team had 55. The simulator, given a team's graphs, showed the same, and three causes.

1. Seats are speculative, so their lender invited one thief at a time and gave it one seat. That thief then waited up to a second before it asked for its next core.
2. A seat has spawned, so it was due a hand-over after two seconds. Idle cores got those before free seats.
3. A seat's task named its captain, so each hand-over of the game cancelled all seats. Idle cores bring hand-overs on, so a thin team stayed thin.

The table has the cores that serve the captain, as a mean over 48 simulated seconds from the submission, on three seeds. A team has 255 seats. The commit "Fill a game's seats at once" has the change, and `TeamSeatsTest` the model.

| Peers and their cores | Before | Now | Captains, before and now |
|---|---|---|---|
| 64 of 4 | 45 to 52 | 247, and full after 3.6 s | 6; 1 |
| 32 of 8 | 46 to 52 | 248 | 6; 1 |
| 256 of 1 | 23 to 27 | 234 to 236, and full after 8 s | 6; 1 |
| 128 of 4 | 37 to 41 | 239 to 240 | 6; 7 |
| 64 of 4, with the captain lost at half time | 43 to 52 | 241 to 242 | 6 or 7; 2 |

With one invitation at a time and all else as now, two of the test's three grids had 218 and 57 cores when they should be full. With no rule that a seat runs last, a hand that succeeded a lost captain led only half of the time.
Beside another researcher's large job on 64 cores, a team had 27 or 33, by who came first.

- **Rejected: seats as needed tasks.** A core in a team does half the good that it would in another job, and the job's other games would lose cores too. So a thief still idles for a moment first.
- **Rejected: no hand-over of a captain who works.** Nobody can tell that it does, and hand-overs are what bounds a lying one.
- **A hand learns of its new captain only at its next step.** Its last reports reach the old one too late, which would cost it its term. So it keeps the claims that no brief has confirmed, and tells them again.
  On five real peers with four seats, a hand kept its term in three hand-overs of four. That was before [three faults of a change of captain](bugs/new-captains-lost-the-claims.md) were mended.

## Two more games

`Boxes` and `Clobber` in `benchmarks/games` were written afterwards from the manual, and nothing was tuned on them. Each ran on six real peers under `lab team`, and was compared with a plain Java solver that shares no code with it.
The machine was too crowded for times.

| Job | Fault | Value, as in plain Java |
|---|---|---|
| `Boxes 3 3` | a liar; the captain killed; both | -3 each time |
| `Clobber 2 12` | the captain killed, and then a liar | -1, with the same move |
| `Clobber 2 11`, `Clobber 3 7` | none, as they ended first | 1, with the same moves |

## What is left to try

1. **Blame by colour.** Give each entry a bit for each hand that it rests on. An audit that fails then names its suspects, and a lie voids only the entries with the liar's bit.
2. **A proof whose first walk is free.** Send each leaf to its finder, whose table holds it, if small results were kept as proved ones. That would halve a proof, and needs a way to lend a task to one peer.
3. **Plans in levels,** so that neither one core nor one cut limits them. That would help Domineering, and searches of over some tens of core-hours.
4. **Teams of teams,** for more than 64 cores. One captain's core and line serve all hands.

## Wrong guesses

- **That a proof needs advice below the size of a claim.** In the model, on `Score 7 6 32`, a walk cost 0.09 of one thread's search with advice from 512 visits, and 0.11 with none below 16,384. So a leaf's host gets none.
- **That the holder of a loan stays.** Any loan is handed over at some age when a core is idle, and that is what bounds a lying captain. The first build lost all claims at each hand-over, and one run with two of them and a liar took 41 s in place of 14.
  Finding a claim again from its advice took 55% of the time that it first had. A new captain now fetches the claims, in about 0.3 s.
- **That notes could keep to loans.** After a hand-over the two captains share none.
- **That spare seats would just wait.** An input of an `any` gets a turn after 5 s, and those turns took the captain's core. The seats now lie under an `all`.
- **That an audit could be limited by time.** An honest answer took ten times its errand to find again on a busy core. The limit is now about 3 s of fuel.

## The size of a plan

`Domineering 6 7` on 16 threads, with claims scaled down to its size. Millions of visits, in single runs. One thread makes 23.

| Positions in the plan | The guess | One walk of the proof |
|---|---|---|
| 22,000 | 50 | 39 |
| 221,000 | 40 | 23 |
| 568,000 | 37 | 17 |

Below the plan each worker finds the same small positions again. A plan is walked on one core and travels as one cut, so it has at most 400,000.
