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
