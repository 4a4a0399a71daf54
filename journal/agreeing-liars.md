# Liars who merely agree

Twenty peers of 1,000 with one bug check each other now and then, and certify a false fact at f = 1. The aim was no wrong
result in 200 seeds, for at most 5% more work.

## The candidates

All are switches of `quarry.core.facts.Defences`, and `quarry.sim.scenarios.Agreeing` runs any mix.

- **Redo**: facts carry their recent voters, and what rests only on shunned owners is done again.
- **Newcomers**: one more vote on a machine's first two batches.
- **Outbreak**: one more vote on every batch for 3 s after a new proof.
- **Sample**: one more vote on a tenth of the batches. It stands in for a sample of each batch, at the same cost.
- **Roll call**: a host certifies its first hint, and one more after a new proof. I added it when redo failed on games.

I compared them with 10 liars among 200 peers. That gives about as many false certificates as 20 among 1,000, for a
fraction of the simulator's time. Each cell is wrong jobs in 40 seeds, then all work over the sequential work. Leaves take
200 ms.

| Defence | 400 numbers, from the start | 3,000 numbers, mid-job | Game, from the start | Game, mid-job |
|---|---|---|---|---|
| none | 13, 2.64 | 7, 2.08 | 1, 8.2 | 1, 8.0 |
| newcomers | 2, 3.57 | 5, 2.32 | 0, 8.7 | 0, 8.5 |
| outbreak | 13, 2.71 | 6, 2.46 | 1, 8.7 | 0, 7.8 |
| sample | 15, 2.75 | 5, 2.18 | 1, 7.7 | 0, 8.9 |
| redo | 0, 2.65 | 0, 2.09 | 1, 8.3 | 0, 8.3 |
| redo and roll call | 0, 2.65 | 0, 2.09 | 0, 7.5 | 1, 8.4 |

A game's work is mostly speculation on idle peers, and its noise hides the cost of any defence.

## Why redo

The false certificates are made in the first second, before anyone is caught. An outbreak's quorum comes too late for
them, and I had expected it to be the best. A sample removes its own share of them and no more. Extra votes for newcomers
work from the start, cost 35% there, and do little when the liars turn later. Redo is paid for only when a false
certificate exists: 0.2% and 0.4% here.

## Why the roll call

Redo needs both voters to be caught. In a numeric job a liar signs several batches a second. In a game it mostly gives
hints, and may sign nothing but the one false fact. The table above has too few wrong games to tell the defences apart.
An earlier run of three game settings, 48 seeds each, gave 10 wrong jobs with redo alone and 1 with the roll call too. It
came before the fix to snapshots in [audits.md](audits.md), so part of that gap may have closed since.

## The default

Redo and roll call. [The archive of 0.1.0](release-0.1.0-figures.md#trust) has the 200 seeds on 1,000 peers and their control. In an earlier
control with liars from mid-job, all of 10 seeds were right with no defence, so that part of the 200 shows less.

These jobs take seconds to a minute. I did not run long ones or 30,000 peers. A long job helps, as it leaves more time to
catch both voters, but only within the 15 s for which sources are kept.

## Honest peers and panels

Liars who agree can also make a panel. I printed the panel of every honest peer that was shunned, and each time it was all
liars: one had been contradicted, and the next three drawn had the same bug. That has a chance of p^3 for each dispute.

Peers now draw two more where the grid has them, which makes it p^5. A proof still needs only the charter's four, so small
grids and old proofs are unaffected, and only disputed batches pay. To see a rate at all I raised the share of liars:

| Liars | Panel of 4 | Panel of 6 |
|---|---|---|
| 15% of 100 peers, 300 seeds | 12 runs | 1 run |
| 5% of 200 peers | 1 run in 1,600 | none in 3,200 |

Work in the first row was the same to 0.3%. The other way is to void a proof once its whole panel is shunned. That would end such a shunning
in seconds, but it fails against a bug that shows on few inputs, and lets a bloc void the proofs against itself, so I did not
build it.
