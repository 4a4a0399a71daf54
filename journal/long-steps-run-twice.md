# A very long step's backup is its check

**The problem.** One task of 146 s on an idle grid cost 8.1 times its work on real peers. Nothing tells a long step from a holder that sits on its loan, so it gets backups. They were thrown away when the first run ended, and the check then began from nothing, and drew backups of its own.

| Option | Why not, or why |
|---|---|
| The holder starts its check at once, and says so | That is only its word, so the backups must stay |
| The lender joins two holders' votes | Their bases differ by date, and a lender that runs the step itself needs another path |
| No third run once two have lasted a minute | It gave 2.0 times for a lone root, but two members who sit on one task would cost ten minutes, not seconds |
| **The worker keeps the losing run, and a check of the same step takes it up** | No loan, deadline or vote changes |

A step's result follows from its order, so `LongSteps` gives a check the earlier report only if the cut and the advice are the same, and the fuel is within its bound. Otherwise the check runs by itself.

Simulated, with steps of 146 s, one run each:

| Steps, peers | Before: seconds; work over sequential | After |
|---|---|---|
| 1, 8 | 359; 4.7 | 152; about 2.6, with the third run |
| 2, 12 | 357; 3.7 | 212; 2.0 |
| 4, 16 | | 213; 2.0 |

On eight real peers of an overloaded machine, one task of 177 s then cost 2.7 times its work and took 225 s. A third run began after about a minute, and `profile` still counts no rework for it.

**What failed.** Outcomes were first remembered for a minute. A backup that began later than that found nobody who knew the answer, and its own check held the job's end for another 146 s.
