# Which of a library's fields count as `@PerTask`

**The problem.** Libraries get the author's rule: their static state freezes. But even `ImmutableMap.of().entrySet()` writes to a static object, to keep the view, and an author cannot annotate a library.

**Options.**

| Option | Verdict |
|---|---|
| Let each task change its own copy of any library's state | A static generator or counter would silently restart |
| Infer lazy fields from `if (f == null) f = …` | It is the guessing that the sandbox has just lost. A scan for that shape also finds a tree node's `right`, an iterator's `current` and `MapBuilder.valuesArray`, which are data |
| Trust Guava's own `@LazyInit` | 31.1 lacks it on about half of its caches, and the other libraries have none |
| List fields by name in any class | `values` is a cached view in one class and the data in another |
| **List classes and fields** | Chosen: 18 lines of patterns in `per-task.txt` |

**How the list was made.** That scan gave the candidates, in Commons Math 3.6.1, Guava 31.1, 33.5 and 33.8, fastutil-core 8.5.15 and Kotlin 2.1. A model then chose among them by their names and the libraries' APIs, and did not read each
class. A field is in if it keeps a view of its owner, or a table worked out from its key alone. fastutil has the same three fields in hundreds of generated classes, hence patterns. Guava 33.8 has dropped most of its cached views,
and moved `ImmutableMap`'s three to a nested class, so a list by version would soon be stale. A field that is missing fails at the line.

`PolynomialsUtils` is listed whole, since its initialiser fills each list in several statements.

**Left out.**

| Field | Why |
|---|---|
| Kotlin's `lazy`, Guava's `Suppliers.memoize` | They run the author's code, which may count or draw |
| `cachedL` and the like, in Commons Math's decompositions | The getter hands out the cached matrix, which the caller may change |
| `DfpField`'s constants, `GeneticAlgorithm`'s generator | Their values depend on the calls before |

**A wrong guess.** `DSCompiler.compilers` looked like a pure cache. But `getPartialDerivativeOrders` returns the cache's own array, and a program in the corpus that counts in it gave `[1, 1, 1, 1]` for plain Java's `[1, 2, 3, 4]`.
An author's call to that method now refuses the job.

**Test.** `OrdinaryJavaTest` reads the views of 30 static maps, multimaps, multisets and tables and compares them with plain Java. A write through such a view, and an unmarked `lazy`, must fail. Only Guava 33.8 is run: the lines for older versions rest on the scan.
