# What the fixes of 0.3.0 cost

`taskset -c 0-15 ./quarry lab run real --peers 16 --tasks compute --json`, on 16 cores of an otherwise idle virtual machine with 32 AMD EPYC cores. Release 0.2.0 (5bc5b4b) and
eecd0ec5 ran alternately, three times each, with no warm-up runs. Peers fail and one lies in every run. No job was wrong, lost or late, and no honest member was shunned.

| `real`, every run in order | 0.2.0 (5bc5b4b) | eecd0ec5 |
|---|---|---|
| goodput | 0.444, 0.411, 0.435 | 0.392, 0.379, 0.391 |
| seconds | 116, 105, 105 | 113, 117, 112 |
| median slowdown | 5.6, 5.2, 4.8 | 5.7, 6.7, 5.9 |
| worst slowdown | 18.3, 21.2, 19.4 | 19.6, 27.3, 16.4 |
| runs per step | 2.03, 1.97, 2.05 | 2.09, 2.04, 2.07 |
| lies told | 14, 22, 8 | 25, 65, 67 |
| CPU seconds of the plain programs | 746, 634, 659 | 643, 644, 635 |

By the medians, `real` loses 10% of its goodput (0.435 to 0.391) and takes 7% longer. All three runs had less goodput and a higher median slowdown (by 14%) than any of 0.2.0's.
The ranges of the seconds and of the worst slowdown overlap. Which fix costs that was not traced, nor why the liar told more lies in every run.

The 10% is not exact. Goodput counts the CPU time of the plain programs, which each run measures anew. In 0.2.0's first run the machine waited for its host's cores (22 s, against
about 1 s at most in the others), and the plain programs were timed 16% slower than usual, which inflates the 0.444. Without that run, the means give a loss of 8%.

`campus-baseline` was run the same way against e3bf1a4a, and shows no clear change. 0.2.0's first run again waited for its host's cores (29 s).

| `campus-baseline`, every run in order | 0.2.0 (5bc5b4b) | e3bf1a4a |
|---|---|---|
| goodput | 0.404, 0.417, 0.410 | 0.417, 0.407, 0.407 |
| seconds | 92, 86, 87 | 88, 88, 89 |
| median slowdown | 6.1, 4.3, 4.0 | 3.9, 4.4, 4.4 |
| worst slowdown | 12.6, 11.2, 12.5 | 8.7, 11.1, 16.9 |
| lies told | 34, 34, 71 | 79, 70, 245 |

## Earlier series

| Scenario | Commit | Goodput of 0.2.0 | Goodput of the commit | Seconds of 0.2.0 | Seconds of the commit |
|---|---|---|---|---|---|
| `real` | 27d2326d | 0.414, 0.405, 0.417 | 0.382, 0.396, 0.392 | 102, 102, 100 | 112, 106, 107 |
| `real` | b6af9c1 | 0.448, 0.386, 0.404 | 0.382, 0.393, 0.393 | 102, 108, 105 | 110, 110, 109 |
| `real` | 4986a89 | 0.390 to 0.429 | 0.385 to 0.409 | | |
| `campus-baseline` | b6af9c1 | 0.404, 0.412, 0.410 | 0.400, 0.399, 0.420 | 89, 87, 87 | 91, 90, 86 |
| `campus-baseline` | 4986a89 | 0.404 to 0.409 | 0.404 to 0.419 | | |

`real` lost 3% at b6af9c1 and 5% at 27d2326d, where one run's worst slowdown was 34.4. `campus-baseline` showed no clear change. The 0.448 is inflated too: its plain programs were timed 7% slower.
The steps from 3% to 5% to 10% do not show that later fixes cost more, nor rule it out: the median was 0.393, 0.392 and 0.391, while that of the unchanged 0.2.0 was 0.404, 0.414 and 0.435.

Later commits were not measured. Each bug's entry has its own cost: memo tables of collections, for one, take two to six times
the CPU of 0.2.0. The other published figures were not measured again.
