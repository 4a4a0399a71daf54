# The baseline

The baseline is commit `ab4b430`, the first at which `./quarry lab run campus-baseline` ran end to
end. A test pins that scenario's jobs and faults. It ran in turn with `bb0f5f1`, three times each,
on a 32-core AMD EPYC virtual machine that ran nothing else.

| Commit | Jobs ended, of 32 | Goodput | Slowdown p50 | p99 | Rework |
|---|---|---|---|---|---|
| `ab4b430` | 19 after 119 s | | | | |
| `bb0f5f1` | all in 87.7 s | 0.383 | 3.8 | 26.7 | 4.8% |
| `ab4b430` | 20 after 119 s | | | | |
| `bb0f5f1` | all in 83.6 s | 0.402 | 3.3 | 19.7 | 0.8% |
| `ab4b430` | 20 after 119 s | | | | |
| `bb0f5f1` | all in 85.3 s | 0.396 | 3.5 | 18.8 | 2.6% |

The baseline has no figures there because of a mistake in the method: each run was given 165 s in
all, a limit guessed from later commits, and the lab reports only at the end. The runs do give a
bound. The jobs are 503 s of plain Java and the fleet offers 13.5 cores, so a run that lasts more
than 119 s has a goodput under about 0.31. A fourth
run, on another machine, had ended 22 jobs at 99 s and still 22 at 169 s, soon after which it too
was stopped, so the baseline may never finish. The cause was not looked for.

The gain belongs to all the commits in between, and was not split among them.

One run a few commits before `fff0426`, on a busier machine with faster cores,
gave 0.414, with a slowdown of 6.0 at the median and 31 at p99. There small jobs started within
0.4 s and then took up to 16 s for 0.5 s of work: see [small-jobs.md](small-jobs.md).

A further run of `ab4b430`, alone on another 32-core machine, stayed at 22 of 32 jobs for over a minute, to
beyond 200 s. So the baseline probably stalls in this scenario, and more time will not give it a figure. The nearest
commits that printed one are `4da0df5` (0.29, on an overloaded machine) and `427681f` (0.377).

Given eight minutes on 16 cores, it was still at 22 of 32 after seven, and printed no report. With `--tasks wait` it ends, in
66 s, so the stall needs real computation. Later work is therefore compared with `a3acf0d`: see
[the figures of 0.1.0](release-0.1.0-figures.md#the-main-job), which also has the p99 when two peers die at peak load.
