# Real jobs in the lab

`campus` fills the grid mostly with `Tree`, whose leaves are the loop that fuel was calibrated on. It scored 0.405 while jobs written
from the manual scored 0.26 to 0.35. The lab could not see what was slow, and three of its measures were off.

## The measures

| Measure | Was | Is |
|---|---|---|
| Plain time | the job's tasks as recursion, on one thread of an idle machine | the job's own sequential program, with as many cores busy as the fleet has |
| Critical path | nothing, or one leaf | measured: the plain run keeps a CPU clock that it sets back at each fork |
| Offered cores | honest peers' alone, though liars run useful steps until they are caught | also every step that a liar finished |
| Slowdown | over one run, on a share divided again among the researcher's jobs | over f + 1 runs on the researcher's share, plus half a second |

Goodput and slowdown from before this change do not compare with later ones. `benchmarks/released` adds the new lab to the old
release for that reason. A driver that used only `quarry submit` would have needed no such patch, but it could not inject faults or
play across machines, and it would have been a second lab.

The critical path of a true `any` is that of its leftmost true input. The shortest proof may be shorter, but finding it takes the whole
tree. The CPU clock is a system call, so gaps under 0.1 ms are read from the wall clock.

## Choices

- **No job grows with the fleet.** With one Zipf law over 256 cores, the largest job has about 20 minutes of plain time, which one
  machine must spend before the run. So each 16 cores get their own 50 jobs and 8 researchers, and the law starts at its third rank.
- **Answers depend on all the work.** `Tree` is timed on a sample, since its arithmetic does not change its answer. These jobs are run in full,
  twice, and the two with `Math` functions once more in the sandbox, whose last bits differ. Rounding their answers would have saved that
  run, but would hide a lie in a small leaf.
- **Sizes fit release 0.1.0,** so that it can be compared. That keeps `MergeSort` to 3 million numbers, which the JDK sorts in 50 to
  130 ms. It weighs nothing in goodput, and shows in `alone` and in slowdown.
- **The simulator plays the same script,** with trees in place of the jobs. Its own `campus`, `overload`, `partition` and `liars` stay: they
  are instrumented sweeps that the fault tests and published rows rest on, and a common definition would have changed their workloads.

## First runs

These show that the scenarios work, and are no baseline: other programs had the cores, and steps took 1.5 to 2.3 times their CPU time.
No job was wrong or lost. `real --peers 10 --duration 30s` gave a goodput of 0.18 on the release, and 0.20 a little after it.

`alone --peers 8 --duration 30s`, on the old work core:

| Job | Plain | Took | Over its target |
|---|---|---|---|
| `Bootstrap` | 12.0 s | 19.6 s | 4.1 |
| `Align` | 8.8 s | 17.8 s | 3.6 |
| `MergeSort` | 0.05 s | 3.5 s | 3.2 |
| `Cubature` | 12.5 s | 15.8 s | 3.1 |
| `Tune` | 10.4 s | 8.6 s | 2.0 |
| `Funnel`, `Duel`, `Outbreaks`, `Euler` | 2.5 to 11 s | 2.8 to 5 s | 0.6 to 1.0 |

`Funnel` was expected to miss, and does not on 8 cores of one machine. Whether it does across sites has not been run.
The simulator gives `real` 0.48 on 16 peers: its stand-ins carry no data and pay no sandbox, which is where these jobs lose.
