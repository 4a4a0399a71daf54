# What the fixes of 0.3.0 cost

`taskset -c 0-15 ./quarry lab run real --peers 16 --tasks compute --json`, on 16 cores of an otherwise idle virtual machine with 32 AMD EPYC cores. Release 0.2.0 (5bc5b4b) and
27d2326d ran alternately, three times each, with no warm-up runs. Peers fail and one lies in every run. No job was wrong, lost or late, and no honest member was shunned.

| `real`, every run in order | 0.2.0 (5bc5b4b) | 27d2326d |
|---|---|---|
| goodput | 0.414, 0.405, 0.417 | 0.382, 0.396, 0.392 |
| seconds | 102, 102, 100 | 112, 106, 107 |
| median slowdown | 5.2, 5.2, 4.6 | 5.5, 5.1, 5.8 |
| worst slowdown | 16.7, 16.4, 14.9 | 15.3, 22.0, 34.4 |
| runs per step | 2.02, 1.96, 1.99 | 1.96, 2.04, 2.01 |
| lies told | 10, 31, 36 | 54, 13, 13 |

By the medians, `real` loses 5% of its goodput (0.414 to 0.392) and takes 5% longer. All three runs had less goodput and took longer than any of 0.2.0's, also the two with few lies.
The median slowdown is 6% higher and the worst 34% higher, but the ranges of both overlap. Which fix costs that was not traced.

## Earlier series

The same scenario and `campus-baseline`, which was not run at 27d2326d:

| Scenario | Measure | 0.2.0 (5bc5b4b) | b6af9c1 |
|---|---|---|---|
| `real` | goodput | 0.448, 0.386, 0.404 | 0.382, 0.393, 0.393 |
| | seconds | 102, 108, 105 | 110, 110, 109 |
| | median slowdown | 4.4, 5.5, 4.7 | 5.8, 5.3, 5.4 |
| | runs per step | 1.99, 2.02, 2.01 | 2.01, 2.00, 2.02 |
| `campus-baseline` | goodput | 0.404, 0.412, 0.410 | 0.400, 0.399, 0.420 |
| | seconds | 89, 87, 87 | 91, 90, 86 |
| | median slowdown | 3.9, 4.3, 3.6 | 4.2, 4.2, 3.5 |

There `real` lost 3% of its goodput, and `campus-baseline` showed no clear change. In the run with 0.448 the plain programs were timed 7% slower than in the others, which inflates it.
The step from 3% to 5% does not show that later fixes cost more: the median is 0.393 at b6af9c1 and 0.392 at 27d2326d, while that of 0.2.0 moved from 0.404 to 0.414 between the series.

A series at 4986a89 gave `real` 0.385 to 0.409 against 0.390 to 0.429, and `campus-baseline` 0.404 to 0.419 against 0.404 to 0.409.

Commits after 27d2326d were not measured. Each bug's entry has its own cost: memo tables of collections, for one, take two to six times
the CPU of 0.2.0. The other published figures were not measured again.
