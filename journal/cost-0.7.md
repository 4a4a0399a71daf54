# What the fixes of 0.7.0 cost

[The scoreboard](scoreboard.md) ran on 0.6.0 and on `d1d4ece0` in turn, on a quiet virtual machine of 32 cores, with the seeds 70311 to 70313. No run had a wrong, lost or changed job, or a stall.

| | 0.6.0 | `d1d4ece0` | Target |
|---|---|---|---|
| `real`: goodput | 0.356, 0.380, 0.387 | 0.363, 0.373, 0.381 | 0.47 |
| `real`: median slowdown | 6.5, 4.5, 5.9 | 6.0, 5.0, 5.6 | 2 |
| 30 researchers: a small job, s | 0.64, 0.73, 0.68 | 0.62, 0.84, 0.64 | 1.5 |
| 200 researchers: last end, s | 111, 67, 59 | 64, 66, 61 | 1.5 times one's |
| One researcher: last end, s | 90, 55, 46 | 43, 44, 42 | |
| A volunteer's memory, MB | 601, 571, 570 | 575, 608, 576 | 600 |
| A job alone, over its target | 0.82, 0.86, 0.90 | 0.80, 0.95, 0.94 | 1 |
| The short game's speed-up | 0.67, 0.77, 0.78 | 0.72, 0.74, 0.74 | |
| `fleet`: goodput while full | 0.469, 0.462, 0.442 | 0.477, 0.466, 0.435 | 0.48 |
| `fleet`: MiB a day | 1,744, 1,421, 1,303 | 1,815, 1,392, 1,491 | 500 |
| `fleet`: worst wait, s | 1.7, 4.0, 1.3 | 1.5, 5.4, 1.4 | 2 |
| `fleet`: drain, s | 172, 200, 327 | 172, 212, 204 | 300 |
| `fleet`: the poorest job's share | 0.52, 0.58, 0.43 | 0.40, 0.69, 0.61 | 0.7 |

The host held up the first run of 0.6.0, so its 111 and 90 s are no gain of ours. Only one researcher's last end has ranges that do not overlap. Both commits break the promise of 2 s on the second seed.

The scoreboard has no row for these, which were measured on a busy machine:

- Kernels in C take [1.14 times the CPU time](linux-sizes.md).
- A table of a million rows with decimal commas takes [23 to 25 s, where it took 19 to 20](reading-tables.md).
- Preparing a `map` over 100,000 objects takes 2.6 to 3.3 s since it looks for hidden secrets, where it took 2.1.

## With the changes for scale

0.6.0 and `27de441b` ran in turn as above, with the seeds 70421 to 70423. No run had a wrong, lost or changed job.

| | 0.6.0 | `27de441b` | Target |
|---|---|---|---|
| `real`: goodput | 0.366, 0.357, 0.405 | 0.346, 0.385, 0.424 | 0.47 |
| `real`: median slowdown | 5.2, 5.3, 5.3 | 6.7, 4.6, 5.6 | 2 |
| 30 researchers: a small job, s | 0.69, 0.60, 0.70 | 0.61, 0.70, 0.58 | 1.5 |
| 200 researchers: last end, s | 68, 61, 68 | 58, 62, 62 | 1.5 times one's |
| One researcher: last end, s | 52, 49, 54 | 40, 43, 43 | |
| A volunteer's memory, MB | 611, 572, 598 | 603, 615, 613 | 600 |
| A job alone, over its target | 0.88, 0.79, 0.88 | 0.94, 0.84, 0.93 | 1 |
| The short game's speed-up | 0.91, 1.12, 0.68 | 0.72, 1.19, 0.67 | |
| `fleet`: goodput while full | 0.470, 0.470, 0.452 | 0.471, 0.454, 0.455 | 0.48 |
| `fleet`: MiB a day | 5,243, 2,215, 13,502 | 2,142, 2,011, 20,400 | 500 |
| `fleet`: worst wait, s | 1.3, 1.3, 1.5 | 1.4, 1.4, 1.3 | 2 |
| `fleet`: drain, s | 148, 160, 236 | 148, 168, 162 | 300 |
| `fleet`: the poorest job's share | 0.66, 0.51, 0.11 | 0.48, 0.48, 0.14 | 0.7 |

`real` did not measurably change. A job alone is about 6% slower on each seed, and a volunteer's memory is now just over its target. Neither was traced.

In three other pairs, `597da343` and `af128a8b` had goodputs of 0.365, 0.405 and 0.360 against 0.337, 0.409 and 0.344. Repeated steps rose from 60, 46 and 60 core-seconds to 73, 69 and 84. Sixteen simulated seeds showed a rise of a tenth, and no commit was found.
