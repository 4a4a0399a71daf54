# What the fixes of 0.3.0 cost

`./quarry lab run SCENARIO --peers 16 --tasks compute --json`, on 16 cores of an otherwise idle virtual machine with 32 AMD EPYC cores. Release 0.2.0 (5bc5b4b) and
4986a89 ran alternately, three times each. Peers fail and one lies in every run. No job was wrong, lost or late, and no honest member was shunned.

| Scenario | Measure | 0.2.0 | 4986a89 |
|---|---|---|---|
| `real` | goodput | 0.429, 0.406, 0.390 | 0.388, 0.385, 0.409 |
| | seconds | 104, 102, 107 | 107, 109, 108 |
| | median slowdown | 4.5, 5.0, 5.1 | 5.4, 5.9, 5.6 |
| | runs per step | 1.93, 1.99, 2.02 | 2.04, 2.08, 2.08 |
| `campus-baseline` | goodput | 0.404, 0.408, 0.409 | 0.415, 0.419, 0.404 |
| | seconds | 91, 88, 89 | 88, 85, 89 |
| | median slowdown | 4.2, 3.9, 3.9 | 3.6, 3.8, 4.7 |

`real` loses about 4% of its goodput by the medians, within the spread of the runs. Its jobs wait about a tenth longer, and its steps run 5% more often, in all three runs.
Which fix costs that was not traced. `campus-baseline` shows no change.

The last fixes to memos, static fields, searches and small committees came after 4986a89. Each bug's entry has its own cost: memo tables of collections, for one, take two to six times
the CPU of 0.2.0. The other published figures were not measured again.
