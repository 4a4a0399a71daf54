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
| static objects that are put back around a miss | 5 | 2 | 0 | [open](bug-static-fields-guessed-harmless.md) |

The manual states each of the rest but the exception: the list of an `Arrays.asList` that travels alone takes elements of any class.

`PlainRun` calls a join's function between the tasks, as it must to time a search over a billion of them. A job calls it before them. The two differ
only if the function shares changing state with the tasks or is cut short, and the manual gives the job's order. `PlainRun` also ran a step once for each use, which was its own mistake.
