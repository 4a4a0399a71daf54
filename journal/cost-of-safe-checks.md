# What the safe rules for checks cost

Release 0.4.0 against the work towards 0.5.0, in the simulator. The later build has all the other fixes since 0.4.0 too, and they were not measured apart. `real` was not run.

## Wrong values

`quarry lab sim rare-bug` at its full 1,000 peers needs over an hour for a seed, and was not run. With `--peers 60` and seeds 1, 3 and 5, neither build gave a wrong value. That says little: the bug showed in only one of the six runs.

So the same scenario was run with a far commoner bug, as `new RareBug(0.2, 12, 2000, 24, 17 << 20, Defences.DEFAULT).run(new Settings(20, seed))` for seeds 1 to 150. Four of 20 peers then get one task in twelve wrong.

| Build | Wrong values | False failures | Mean seconds | Mean work over sequential |
|---|---|---|---|---|
| 0.4.0 | 0 | 1 | 68.6 | 4.09 |
| Later | 1 | 0 | 70.3 | 4.23 |

The wrong job, seed 74, had two false runs in all, so one checked the other and no sound machine ever differed. That is [the floor](bugs-in-large-jobs.md), which both builds have.
This scenario has no crash, split or second liar, so it cannot show what the fixes gain. The directed tests do: `HiddenOutbreakTest`'s cases of a late panel, a late check, a decoy, a rival job and an earlier outbreak failed in 18 of 18 runs before them.
In `OutbreakTest`'s sweeps, [false failures](bugs/a-bug-fails-a-sound-job.md) went from 15 of 408 to none of 412. A later run had none of 411, but one job with tasks of 150 s took 6.8 times its work, where the test allows 6.5. That was not traced.

## Goodput

`quarry lab sim fleet --peers 200 --json`, seed 1 only, so small differences may be chance. Neither build had a wrong job among 269.

| | 0.4.0 | Later |
|---|---|---|
| `goodput_while_full` | 0.474 | 0.481 |
| `goodput`, with the draining | 0.379 | 0.325 |
| Seconds to the last end | 870 | 1,004 |
| `redone_after_convictions` | 2.2% | 4.9% |
| `repeated_work` | 6.6% | 10.1% |
| A small job's median seconds | 5.0 | 5.8 |
