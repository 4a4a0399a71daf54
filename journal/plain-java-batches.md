# Jobs against plain Java

## The problem

The differential tests compared the runtime with itself, so they could not see a difference that every peer makes alike.

## The oracle

`PlainRun` runs a job's unchanged classes by recursion, with no copies. `PlainJavaTest` generates programs that mix static state, memos,
views, comparators, slots and `==`. Each must have the plain value inline, cut and decoded, or fail at a line.

Of 11,000 programs from fresh seeds, two differed silently, and are mended: a miss read a lazy value that was changed for a while, and two tasks
returned the same entry of a map. The next 5,000 showed none.

## Written programs

Generated programs only combine what their author thought of. So, after the fixes for the known cases, the model that finished them read
the sandbox and the codec and wrote programs aimed at each rule.

| Batch | Programs | Silent differences | Mended | The rest |
|---|---|---|---|---|
| interning, memos, lazy fields | 63 | 16 | 12 | Java leaves 3 open; 1 is `any` |
| keys, cycles, a join's function | 63 | 17 | 9 | 8 came from the order in which `PlainRun` makes and runs steps |
| the JDK's views, what static fields hold | 131 | 8 | 5 | 2 are shared and checked tasks; 1 is an `ArrayStoreException` that is not thrown |
| putting back, a job's own collections | 50 | 14 | 6 | Java leaves 2 open; 1 is `any`; 5 see the class of a view or of a flattened collection |
| ordinary programs that should run | 39 | 0 | | 6 failed that 0.2.0 had run; 3 of those run again, and 3 have an `==` that shows no types |
| static objects that are put back around a miss | 5 | 2 | 2 | [mended later](bugs/undone-changes-unseen.md) |

Later, [shared and checked tasks](bugs/search-copies-the-problem.md) were mended, as were [the exception and the classes](bugs/collections-arrive-as-others.md).

`PlainRun` calls a join's function between the tasks, as it must to time a search over a billion of them. A job takes each task as it is then, which
[comes to the same](bugs/function-of-a-join.md). `PlainRun` also ran a step once for each use, which was its own mistake.

## An independent tester's programs

Another model then wrote 422 programs with an interpreter of its own as the oracle. Its later batches aimed at holes that it had seen. Release 0.2.0 was wrong in 75 of the same 76.

| Batch | Programs | Same value | Failed fairly | Failed, but should run | Silent differences |
|---|---|---|---|---|---|
| statics, memos | 56 | 32 | 18 | 6 | 0 |
| travel, views, slots, searches | 58 | 37 | 16 | 1 | 4 |
| memo keys, initialisers, joins' functions | 62 | 19 | 19 | 3 | 21 |
| aliases of statics, searches | 57 | 25 | 12 | 3 | 17 |
| follow-ups and controls | 49 | 24 | 10 | 1 | 14 |
| scale, several slots, regressions | 50 | 40 | 4 | 6 | 0 |
| identity, putting back | 50 | 20 | 20 | 3 | 7 |
| fields that are never read | 17 | 1 | 6 | 2 | 8 |
| scratch space | 23 | 0 | 17 | 0 | 5 |

One more program of the last batch differed by the oracle's mistake.
For memos, see [keys](bugs/memo-keys-lost-something.md), [undone changes](bugs/undone-changes-unseen.md), [twins](bugs/memo-twins-compared.md) and [false refusals](bugs/memos-refused.md).

After those fixes a third model wrote 217 more: 101 had the same value, 63 failed fairly, 29 failed but should run, 20 differed silently, and 4 were too large for the oracle. Five of its eight finds came
from the fixes themselves. What was left is mended: [the order of a key](bugs/order-of-a-key.md) and [casts of views](bugs/cast-of-a-travelled-view.md).

Three more models each wrote ordinary programs first, and then programs aimed at the newest fixes. The first had read six of those fixes before it began.

| Commit | Batch | Programs | Same value | Failed at a line (0.2.0 ran) | Silent differences |
|---|---|---|---|---|---|
| 6238837c | ordinary | 162 | 123 | 39 (0) | **0** |
| | aimed | 158 | 25 | 102 (9) | 31 |
| 81a0d396 | ordinary | 60 | 55 | 5 (0) | **0** |
| | aimed | 113 | 40 | 56 (14) | 16, and one that the manual states |
| 83e6b5ae | ordinary | 73 | 65 | 8 (0) | **0** |
| | aimed | 120 | 38 | 50 (4) | 32 |

So three ordinary batches have come out clean, and no aimed one has. A model that then aimed at the fixes for the last batch found four more silent differences, and five regressions. It kept no count of its programs.

Two more models did the same. The second aimed at the fixes for the first, and its counts span their versions.

| Commit | Batch | Programs | Same value | Failed at a line or refused | Silent differences |
|---|---|---|---|---|---|
| 00019a0a | ordinary | 164 | 140 | 22 | 2: a cost of -0.0, and `== Map.of()`, which Java leaves open |
| | aimed | 224 | 48 | 124 | 52, most from [tables of things seen](bugs/seen-tables-passed-for-memos.md) |
| 6184dc8e to 0977fe80 | ordinary | 234 | 154 | 80, of which 21 ran at 00019a0a | **0** |
| | aimed | 145 | 23 | 114 | 8 |
| | generated | 4,600 | 2,309 | 2,291 | **0**, against 116 at 00019a0a |
| 82df473d | ordinary | 67 | 52 | 15, of which 1 wrong one ran at 00019a0a | **0** |
| | aimed | 146 | 21 | 95 | 30, most from [locals that are made alike](bugs/locals-made-alike.md) |

A third model wrote the last two. The fixes of their finds were run against all these programs, and not against a fresh batch.
