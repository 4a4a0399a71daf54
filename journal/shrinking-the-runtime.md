# What else could leave the runtime

**Problem.** The simpler rules for `any`, identity codes, `@PerTask` and C's globals were to make the main code of `runtime` and `wasm` 3,000 lines shorter than in 0.5.0.
They took out about 4,700 lines. The new checks, the readers of arrays and the shared rewriter put in about 3,400. So it is about 1,250 lines shorter, and the target is missed.

The wrong guess was that the deleted analyses had left dead code behind them.

## What was searched

| Search | Found |
|---|---|
| Every method and field, against all references in the class files | one dead method, `Ops.duplicate`, and two that only tests call. Reading found one needless overload. Together 10 lines went |
| Names of earlier releases and runtimes | nothing |
| Runs of six lines of one shape | only the three primitive spliterators, and the like |
| The JVM's stack effects, which `Operands` and `FrameEffects` both know | written once, as a record that both use, they were 5 lines longer. That was dropped |

About a quarter of the code was read, chiefly the analyses, the codec and the C toolchain. The searches, the workers and the translator were only scanned.

## The analyses that only save time

Each was made to answer "maybe", one at a time, for a job that it should help. The figures are seconds of user CPU for `quarry run` with warm caches, in alternating runs on a busy machine. About 1.4 s of each is the start.

| Analysis | Lines | Job | With it | Without |
|---|---|---|---|---|
| `Footprints`, `ArrayWrites`, `Effects` | 290 | 4,096 leaves that each read a part of one 8 MB array | 5.0, 4.7, 4.7 | 37.8, 43.5, 37.5 |
| `Comparisons`, less its search for compared records | 80 | Fibonacci of 32, a task for each call | 5.8, 6.6, 6.7 | 11.0, 10.4, 10.1 |
| `StaticTypes`' kinds of table | 70 | the permutations of 12 by swaps, beside a static table | 6.4, 7.8, 7.4 | 7.8, 8.7, 9.2 |

All three stay.

## The larger candidates

None is free. Sizes are those of the files, without their callers. The costs were reasoned, unless a journal entry is named.

| Candidate | Lines | What it would cost |
|---|---|---|
| Replay with edited code: `Translation`, `LambdaSite`, `Counterparts`, `MendedTasks`, `MendedRun` | 716 | [A fix could be tried](mended-replay.md) only by running the whole job again |
| Sorting hash tables whose order no code sees: `UnseenOrders`, `OrderFreeWalks`, `EqualTables`, `Readers` | 520 | Shared tasks with equal sets would [not be shared](bugs/equal-hash-sets-are-not-shared.md): millions of tasks for 53,000. A rule could replace it: a shared task's hash tables always arrive sorted. That changes an order which jobs can see |
| `TableMath`, `TableSines`, `FixedPoint` | 352 | `StrictMath` has the same bits everywhere too, but [`pow` takes 7 to 10 times as long](metering.md), and `exp` about 3 |
| Choosing among constructors: `Overloads` | 347 | The rule would be that the record's own constructor wins, and that other ties are refused. Some commands that work today would be refused, or reach another constructor |
| The short cuts `SmallTrees`, `SimpleNodes` and `Crates` | 279 | Every tiny task, node and large list would be encoded and decoded |
| Addresses that a cast hides in C: `AddressFlow`, `CastPointers`, `LlvmProgram` | 270 | Such a state would give a wrong value in place of a failure |
| Views that travel: `Views`, `SubLists` | 266 | A `subList` or `keySet` in a task would fail at its line, and need a copy |
| Constants in another job's result: `Namesakes`, `StaticPlaces` | 204 | `node == EMPTY` would be false after `Inputs.result`, unless such results were refused |

The first four would about close the gap. `Overloads` is the best to start with, since a plain rule would also be easier to explain. The sorting of tables is next, as the largest analysis of job code that is left.
