# Frozen statics, and one word to opt out

Supersedes [the copies of static fields](static-state.md) and the analyses that grew from them. [Pure marked initialisers](pure-marks.md) later replaced the rules below on when a marked class starts, and closed what was left open.

## The problem

Tasks run on many machines, in any order. If one can see what another wrote to a static field, honest peers disagree, or agree on a value that plain Java
would not give. Release 0.3.0 gave each task a copy of the statics, and read the code to prove that the program could not tell: that a map was a memo, an array
scratch space, a counter never read. That is program equivalence. Each fix added a rule, and each rule had an edge.

We knew it from the trend. The sandbox grew from 11,600 lines in 0.2.0 to 25,793, its rules took 1,857 words, and [each aimed batch](plain-java-batches.md) still found 8 to 52 silent differences.

## Options

| Option | Verdict |
|---|---|
| Mend more cases | The batches did not converge |
| Reset all statics for each task | A tally or a library's generator is then silently wrong |
| Compare the statics as each task ends | It costs their size, names no line, and other steps see the write first |
| A `Memo` or `Lazy` class in the API | A memo that outlives a task makes fuel depend on history, and `SharedTask` is that memo already |
| Freeze, and let `@PerTask` deep-copy what the initialiser left | Sound, but it keeps 1,415 lines of copying, a list of copiable JDK classes, and the question of what a copy aliases |
| **Freeze, and let `@PerTask` run the initialiser again** | Chosen. Nothing is copied, any class works, and a per-task object is an ordinary object of its task |

The price is that a textbook memo needs one word. None of 49 programs that were written for the grid changed a static field. Ported code will, so the failure says what to write,
and warns that a tally would restart.

## How it holds

As an initialiser returns, `Freezer` walks what its fields reach. An object freezes only if it is known to be immutable or a barrier stops each write to it. A field that reaches
anything else, such as a generator, fails when it is read. No stop can be caught.

| Way to reach one mutable thing from two tasks | What closes it |
|---|---|
| a static field | `putstatic` passes only while that class's initialiser is the innermost |
| a field of an object or an enum constant | the sign bit of the word that holds its hash code |
| an array, also in a record, an `Optional` or a lambda's captures | the set of frozen arrays, looked up by length first |
| a JDK collection | [a generated subclass](frozen-collections.md) |
| an exception, a builder, a buffer, an atomic, a `Slot` | cannot be frozen |
| a hash code that is given on first use, the constants that the JDK keeps of an enum | settled at load |
| a lambda that captures nothing | has no state |
| a comparator, function or collector of the JDK's | its real fields are walked |
| a `@PerTask` field in the initialiser of an unmarked class | refused, but for the reviewed caches |
| a call of a join's function, a visit of a search, the root's constructor | each starts with no `@PerTask` state |

Fuel cannot depend on history, since every class is initialised at load, and a task pays for each holder that it makes.

**A clone copies the frozen bit.** Clearing it after each call of `clone` is wrong, because an override may return the frozen object itself. So the bit only means "maybe". The slow path
asks the identity table, and clears the bit of a clone.

**The checks on reads cost nothing once compiled.** Whether a field could be frozen, and whether its class is initialised, are static final fields that the initialiser sets as it returns.
The other ways were a flag on the meter, which each read would load, and a second round of rewriting, which runs all initialisers twice.

**One holder for each class, not for each field.** With one for each field, `@PerTask int n = 5; @PerTask int[] a = new int[n];` would size the array by whatever the task had done to `n`.
A marked class starts where the JVM would start it, at a `new` or a static call too, since its block may register it somewhere. It also starts when one of its tasks runs, since no instruction made a task that has travelled.

## Wrong guesses

- **"A field's initialiser begins at the last empty stack."** The stack is empty inside `c ? a : b` and inside a switch expression. `Stretch` grows backwards from the store until no jump and no value
  crosses its edge, and refuses if that takes in a store to another of the class's fields.
- **"The code shows whether the rest of the initialiser touches a marked field."** It may call a helper that fills the table, which tasks would then find empty. The check is made as the initialiser runs.
- **"A cycle shows as a read of an unfinished class."** In the order that we run, it may be only a call, while the other order reads a default. So any use that would start the class counts.
  A cycle through the main class is accepted: plain Java initialises that first, and so do we.
- **"Libraries need their cycles."** Two programs of the corpora kept a cycle in a second package of their own, and gave 10 for 11. Cycles now pass only in the reviewed libraries.
- **"Marked initialisers may form a cycle, as each task is like a fresh JVM."** A task that arrives as a lambda can enter the cycle at another class than plain Java does. They fail like any other.
- **"All arrays may print alike."** A marked memo whose key held an array's text took all arrays for one. Each now has its own number within a task. The hash code stays constant, because a table can outlast a task.
- **"Another class's initialiser can count as a task."** It is well defined, and the oracle agreed. But an independent tester (a model) followed the failure's advice on a textbook enum that registers its constants in a holder's map,
  and every lookup then gave null. Nothing at run time tells a registry from a memo, so such an initialiser is refused, and told to mark its own class too. That costs three programs of the old corpora their marked value.
  All three use the state from an enum, which cannot be marked.
- **"A composed comparator holds only its arguments."** `nullsFirst(own).reversed()` keeps what the job's `reversed` returned, and tasks shared a counter in it. The walk now reads the real fields, which also removed a tag from the allow-list.
- **"Freezing runs no job code."** A read-only wrapper asks the job's map for its views. That code could assign a static, or change an object that the walk had passed. Assignments now end before the walk, which repeats until it has run no job code.
- **"Each use of an enum is an instruction."** `EnumSet.allOf` gets the constants by reflection and keeps them, which hid a cycle. To check the class literal was not enough, since a `Class` can come from a field. The JDK's calls that take one are checked.
- **Left open.** A marked class's block that sets another marked class does not run in a continuation that uses none of its fields, and a marked field's initialiser sees its class finished. A closing batch found four
  programs of each kind. To start the class in each of its lambdas and methods would rebuild its memo in every continuation, and fail each key whose `hashCode` calls a method. Both are in the manual's table.
- A static empty array is left out of the frozen set. Otherwise `list.toArray(NONE)` would count as a write.

## Numbers

| | 0.3.0 | Now |
|---|---|---|
| lines in the sandbox | 25,793 | 11,999 |

Of that fall, 320 lines only moved, to the codec.

CPU milliseconds to load a job, after one small job, on a busy machine with the JVM's default flags. Medians of three.

| Job | Classes | 0.3.0 | Now |
|---|---|---|---|
| `Fib` | 2 | 34 | 21 |
| a Connect Four solver | 14 | 270 | 202 |
| the tests of Commons Math | 151 | 2,325 | 1,516 |
| the tests of Guava, fastutil and Kotlin | 1,532 | 18,738 | 8,311 |

Times plain Java by `MeteringBenchmark`, metering included. Each is the median of 11 runs on a busy machine, where a single ratio moves by 0.2.

| Kernel | 0.3.0 | Now |
|---|---|---|
| the 16 programs of `scripts/bench-metering untuned`, geometric mean | 0.98 | 0.98 |
| n bodies, which stores to fields in its inner loop | 1.07 | 1.11 |
| nothing but stores to the fields of 1,000 objects, twice | 1.16, 1.10 | 1.61, 1.55 |
| nothing but stores to an array as long as a table | 1.29 | 1.41, at the same best time |
| nothing but lookups in a static `HashMap` | 1.84 | 1.41 |
| a recursion that counts its calls in a static, now marked | 3.87 | 1.55 |

A prototype had put the barrier on fields at 4% of a loop of stores. When each store is to another object it is nearer 40%. It could be left out for classes of which no static field can hold an object.
That would be one more analysis, and no realistic kernel showed the need.

## What still reads the code

`Comparisons`, `Footprints` with `ArrayWrites`, and `StaticTypes` only save time. `Quarry-Analyses: off` in a jar's manifest makes each answer "maybe", and the differential tests run both ways.
It is in the jar and not a JVM flag because it changes bytes and fuel, on which peers must agree.
