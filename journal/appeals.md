# Appeals against needless loans

[Warrants](warrants.md) have since replaced appeals.

**Problem.** Needless loans that are renewed for ever [cost their lender nothing](credit.md). Their parts reach every idle peer, a busy peer never steals, and so the real job kept only the peers that it had.

## Why no proof of need

| Option | Why not |
|---|---|
| The lender's own lender vouches for it, by a signature or when asked | A liar with one real loan can lend anything under it, and one loan fills an idle grid in seconds |
| A chain of certified graphs from the root | A liar lends true tasks with other cuts |
| Either of them, while protocol 4 is spoken | A liar speaks that, and shows nothing |
| A loan that lasts too long is a debt | Half of a real job lasts as long, and a debt stops no loan that is running |
| The root's holder sends a fresh secret down the loans, and peers check it with the keepers | A liar learns it with any real loan |
| Every busy peer steals now and then | It mostly gets more needless tasks, which pile up |

## Appeals

So the job gets a share, whatever else is lent in its name. The one thing that a liar cannot hide is that all its work has come through it. 

- A loan lists the last 64 members through whom it has come, in four bytes each. The holder adds its lender, so a liar cannot remove its own name.
- The root's holder finds its job crowded out if, for ten seconds and three steps, it has ready tasks and the boards count over 2(f + 1) cores for each of its running steps. Terms carry that flag down for five minutes.
- A flagged holder with spare tasks appeals each second to the last 16 peers that granted one, and to a stranger of the crew at gaps of 1 to 16 s.
- A busy peer grants one loan if some member is in the lists of all its work in that job, and not in the appeal's. It has one such guest for each core that the job has there, whose first steps get at most three quarters of the time.

Appeals at all times would split the loans of every full grid. They begin only when the root's holder sees cores that it cannot explain.

One liar, and a job of 160 CPU seconds for each peer, in simulated seconds. Each row is one seed. No run without a liar made an appeal.

| Job | No liar | Before | With appeals |
|---|---|---|---|
| Rounds, 8 peers | 341 | 2,499 | 563 |
| Rounds, 24 peers | 357 | | 740 |
| Wide rounds, 16 peers | 351 | | 941 |
| A tree, 16 peers | 323 | | 399 |

## Narrow jobs

A job with two tasks in a round was never found crowded out, since a tick without a ready task began the count anew. Its spare task was gone before the next tick, and the root's holder took turns with the needless loans that it had stolen.
Now only explained cores end the count, a holder appeals as soon as it has a spare task, and the root's tasks go first. These are simulated seconds on eight peers, with two seeds.

| Tasks in a round | No liar | Before | After |
|---|---|---|---|
| 2 of 0.5 s | 118 | 641, 595 | 322, 286 |
| 4 of 0.5 s | 135 | 1,121, 801 | 673, 494 |
| 4 of 4 s | 217 | 727, 738 | 647, 648 |

What is left is that each task of a round waits for the step that is running, and for checks. Four honest jobs of one researcher, which also set off appeals, took as long as before, within 3%.

## A first attempt was left out

Its longer loans moved `WorkTest` and `KeptWorkTest` into rework after hand-overs: 18% on one seed of 24, where one task had two lenders.
Both passed once [two holders of a root](bugs/two-holders-of-a-root.md) and [a hand-over during a recovery](bugs/hand-over-during-a-recovery.md) were mended.
With the first attempt `OutbreakTest.alsoWhoeverIsDrawnToCheck` also failed a job falsely on seed 5, and three honest members were shunned. That did not recur, and was not traced.

## Still open

- The needless work goes on, in the researcher's share and on idle cores, until the job ends or the liar is revoked. Its messages still load the steady peers.
- A liar who holds a real loan can report many running steps, and so hide the shortage until that loan is backed up.
- A liar's own appeals can take three quarters of a job's time on peers that it could not reach before, but not on the root's holder.
- A copy of the job's true root has no lenders, so its holder grants nothing. A guest that finds a long step running goes back.
- A job that is narrower than the grid still takes [up to five times as long](#narrow-jobs).
- `fleet` drained in the simulator with 100 peers (seed 1), and with 200 (seed 7, with needless loans from 202 s on), with no violation. Neither was run without appeals. The fleet of 1,000 has [drained only without inputs](draining-the-fleet.md).
