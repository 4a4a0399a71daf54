# Judging the sandbox by an oracle with its own `@PerTask`

**Problem.** Once [static state froze](frozen-statics.md), nearly every program of the old corpora failed at its first write. "Its plain value, or a failure at a line" was
then true of a sandbox that fails everything. And a marked program has no plain value: `@PerTask` changes what it means.

## The oracle

It runs the job's classes on one thread, in an ordinary class loader. No object travels and nothing is frozen. A job with no marks is not rewritten at all.

| Way to give it `@PerTask` | Verdict |
|---|---|
| Call the runtime's rewriter | It would share each mistake |
| A new class loader for each task | Resets unmarked fields too, and objects cannot pass between loaders |
| Find a field's initialiser in `<clinit>` again, with other code | The same idea, so the same blind spots |
| **Lift the initialiser's expression into a method, in the source** | Chosen. javac's parser says what belongs to the field. Each use becomes a lookup in a map of the task's. The price is a second compilation, and that a marked field needs its source |

`PlainRun` was the oracle, but the lab times jobs with it, so it must stay bare. The oracle is now test code, in `quarry.runtime.oracle`. It also searches, by plain
branch and bound and alpha-beta, and copies a checked value. `OracleTest` holds both it and the runtime to 15 values that were worked out from the manual. The old runtime gave 3 of them.

## The checks

Each program is judged as it stands, with each class marked, and with each field marked. The marks are put in by the parser. An enum gets marks on its fields, and a class with a static
block gets one on the class. Each form runs whole, with every task a step, and with three calls to a step, and the three outcomes must be the same bytes.

Against a vacuous pass, a program must have the oracle's value unless its heading names one reason from a short list, and then it must fail for just that reason, at a line. The headings
were first written from the runtime's own results, so they were checked: the line of each failed write was searched for a mutating call or store, and the 50 or so with none were read. All were writes.
The generators say which of their programs must run: unmarked, those that only read what can be frozen; marked, all but those that change an enum's constant or make its field on first use.

The 785 old programs on static state, all model-written, and most of them to break the old analyses:

| End | Unmarked | Marked by class, and the same by field |
|---|---|---|
| the oracle's value | 21 | 750 |
| the oracle's exception, as when the root sets a field for later tasks | 0 | 4 |
| shows an identity hash, so has no one plain value | 1 | 9 |
| fails at a write | 699 | 1, to an enum's constant |
| fails at a generator, a builder or the like | 26 | 0 |
| an initialiser changes another class, or is in a cycle | 30 | 9, all cycles |
| an object cannot travel, or is shared and changed | 4 | 6 |
| a forbidden call | 4 | 6 |
| **another value** | **0** | **0** |

33 new programs try the edges of the rule, and 263 are on [travel](travel.md). Four of those differ in ways that the manual gives: two searches change their own nodes, one needs a cycle of shared tasks, and one fails under `any`.
Each build also judges 450 generated programs. A run of 3,000 others, in 6,722 forms and all the ways below, found no fault.

`-Dplain.manyWays` adds five more sizes of step, four crowds of workers that cut at random and check each step, and a load with each analysis saying "maybe". That changed the end of two programs, from their value to a failure:
[each puts back an equal object for the one it took](travel.md).

The static corpora and the generated programs took 7.3 CPU minutes before, and 5.2 with three forms of each. A job is now loaded once and not four times, and a library's jar is no longer compressed for each program.

## What it caught

| Found | Cure |
|---|---|
| A cycle of initialisers in a second package gave 10 for 11. The design accepted cycles in any library | Only reviewed libraries may have them |
| Commons Math's `DSCompiler` was listed as a cache, but hands out its arrays. Four tasks counted 1, 1, 1, 1 for 1, 2, 3, 4 | That call is refused |
| A memo keyed by `Arrays.toString` of a matrix never hits in plain Java. Here all arrays printed alike, so it gave wrong values. The old analyses had hidden that | Each array has its own text within a task |
| In a cycle of marked classes, a static method ran before its class was initialised, and gave `4 1` for `3 4` | Such a cycle fails at the line |
| A list over a frozen array threw an exception that the job could catch | It stops the task |
| `@PerTask static final int AT = next++` was refused | It runs |

## Wrong guesses

- The first oracle started each field's initialiser at that field's first use. With `a = 2, b = a`, a task that set `a` first then saw its own value in `b`. The runtime starts all of a class's together, which is nearer to Java, and the oracle follows it.
  So the two share a meaning, and only the manual's values can show that meaning to be wrong.
- 20 marked programs seemed to differ, but only showed the order of a hash table, which the old rules had refused first. Rather than excuse them, the oracle runs again with tables in insertion order, and the job must match one of the two.
  If the oracle disagrees with itself, the program shows an address.
- `Math.max` lost the sign of a zero bound in the oracle's search. The runtime was right.

[A later rule](pure-marks.md) refuses 47 of the marked programs, and compares the rest with their unmarked selves.

**Limits.** The oracle copies a checked value's records through their constructors, has no table for shared tasks, and lets any exception end a search. It knows the insertion order only of `HashMap`, `HashSet`, `Set.of`, `copyOf` and `toSet`.

## A second JVM

`compare-jobs` ran without the workers' agent, and in one JVM. It now has the agent, and runs each job again with other addresses, another locale and other line ends.

The tests that the oracle replaced were checked afterwards. `roots.java.txt` has as many cases as `RootsConstantsTest` had, 32, and `helped.java.txt` still has 17. Of five known differences, four are in `edges.java.txt`
and one is in `SharedObjectsTest`. `TurnsTest` bounded the fuel of code that is gone.

The oracle also accepts what a job gives with linked tables, so it cannot see a hash table that shows its linked class. Such a case pins its value with `gives:`.
