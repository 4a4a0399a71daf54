# What the fixes of 0.3.0 cost

`./quarry lab run SCENARIO --peers 16 --tasks compute --json`, on 16 cores of an otherwise idle virtual machine with 32 AMD EPYC cores. Release 0.2.0 (5bc5b4b) and
b6af9c1 ran alternately, three times each. Peers fail and one lies in every run. No job was wrong, lost or late, and no honest member was shunned.

| Scenario | Measure | 0.2.0 | b6af9c1 |
|---|---|---|---|
| `real` | goodput | 0.448, 0.386, 0.404 | 0.382, 0.393, 0.393 |
| | seconds | 102, 108, 105 | 110, 110, 109 |
| | median slowdown | 4.4, 5.5, 4.7 | 5.8, 5.3, 5.4 |
| | runs per step | 1.99, 2.02, 2.01 | 2.01, 2.00, 2.02 |
| `campus-baseline` | goodput | 0.404, 0.412, 0.410 | 0.400, 0.399, 0.420 |
| | seconds | 89, 87, 87 | 91, 90, 86 |
| | median slowdown | 3.9, 4.3, 3.6 | 4.2, 4.2, 3.5 |

By the medians, `real` loses 3% of its goodput, takes 5% longer, and its jobs wait 15% longer. All three runs took longer than any of 0.2.0's. Which fix costs that was not traced,
and the liar told more lies in these runs. `campus-baseline` shows no clear change. In the run with 0.448 the plain programs were timed 7% slower than in the others, which inflates it.

An earlier series, at 4986a89, gave `real` 0.385 to 0.409 against 0.390 to 0.429, and `campus-baseline` 0.404 to 0.419 against 0.404 to 0.409.

Some fixes to memos, inlined searches and uploads came after b6af9c1. Each bug's entry has its own cost: memo tables of collections, for one, take two to six times
the CPU of 0.2.0. The other published figures were not measured again.
