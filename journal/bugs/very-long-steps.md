# Steps of ten minutes took twice as long as they need

**How it showed.** Four steps of 600 s on twelve idle peers took 2,470 to 3,510 simulated seconds, and 9 to 12 times the sequential work. A step and its check need 1,200 s.

**Found by** the tests of inputs on demand, which were the first suspect.

Each row has the changes above it too, on seeds 1 to 8.

| Cause | Fix | Seconds |
|---|---|---|
| A ledger named only a task's newest holder, so each hand-over of the root orphaned the oldest run | It names all who run the step | 1,920 to 2,630 |
| No deadline allows for over 60 s, so copies filled every core, and pushed out holders whose checks were under way | While f + 1 members are at work on a step of over a minute, one is honest, and the next backup waits ten minutes. A holder that is being checked is not pushed out first | 1,530 to 2,370 |
| During the checks the task was backed up again, or taken back as a standstill | Both wait for thirty minutes, if the holders say that their step was long | 1,200 to 1,800 |
| A long check leaves its slot free, so its peer bid as an idle one, and got a second check beside it | A peer bids 0 only if a core is really idle | 1,200 |

The first fix made `status` say that nothing was being done: it followed the newest loan, while the oldest was being checked. It now follows that one.

**Test.** `VeryLongStepsTest`, on 16 seeds.

**Cost.** If a task's first holder lies and its backup is very slow, a third run starts after ten minutes, and not after one.

**Limit.** On idle cores such a step runs twice, with a check of each run.
