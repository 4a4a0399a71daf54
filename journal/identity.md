# Identity and order in travel

## The problem

The first release shared small immutable objects with an inlined task, and decoded copies for one that travelled. To hide
the difference, `==` compared values and a record's `equals` began with that comparison. Both halves failed:

- The JDK has its own `a == b` short cuts. `Objects.compare(a, b, order)` skipped the comparator inline and called it after
  travel, so honest peers signed different values and were shunned.
- `==` no longer meant Java's. A loop over pairs with `a != b` skipped equal items, and `p != stop` on a chain of
  100,000 records took 28 s.

The encoding was a tree of contents, so it also lost order, comparators and the fact that two references were one array.

## Options

| Option | Verdict |
|---|---|
| Patch the three methods | Not built. The next short cut leaks, and `==` stays wrong |
| Intern equal values on arrival and inline | Not built. It makes `==` repeatable but not Java's, and costs a hash of each object |
| Give each object an identity that lasts across tasks | Not for every object, or equal tasks would no longer have equal IDs. Shared ones now have it: see below |
| **Encode the graph, and give each run its own copy** | Chosen |

The encoding refers back to an object that it has already written, by distance, so that values can still be put in a list
unread. Literals and immutable static objects go by number. The JDK's collections go as a kind and parts. A run sees nothing
but its own copies and those constants, so no short cut in the JDK has anything to tell apart. Boxes are the exception: the
JVM's cache and escape analysis choose their identity, so they still compare by value, and the three methods are patched for them alone.

A wrong guess was that a task with only primitives could be shared as it is. It may be a static object that the table of
constants did not reach, and `this == THAT` then leaks. Every record is copied.

## Speed

`quarry run`, wall seconds with start-up, single runs on a shared 32-core machine under load; differences under 15% are noise.
The first five are Fibonacci trees with no work.

| Job | Release | Copies by boxed fields | Copies by a generated constructor |
|---|---|---|---|
| only numbers, n = 37 | 7.9 | 9.4 | 8.1 |
| each task holds a record, 35 | 5.4 | 8.0 | 5.5 |
| each task holds a string, 35 | 5.3 | 8.1 | 5.1 |
| each value is a record, 35 | 5.1 | 7.3 | 4.3 |
| each task holds an `int[8]`, 34 (through bytes) | 7.1 | 7.2 | 8.7 |

| Job | Release | Now |
|---|---|---|
| a maker captures 3 MB, 8,000 tasks | 16.3 | 0.9 |
| the tutorial's Darts with 100,000 seeds and 10 points each | over 20 | 1.6 |
| a maker picks from a list of 100,000 records, 2,000 tasks | 8.6 | 1.8 |
| each of 200 tasks holds that list | 4.9 | 8.0 |

The last row is the price: each object is looked up by identity, and a large collection is still copied for each task.

## Large arrays

A large array of primitives is kept beside the bytes, and handed uncopied to code that cannot write to it. Guarding every array
store would be exact, but was not built: rows of one length share the guard's slow path, which would put a call in the
inner loop of a matrix product. Reading the code costs a loop nothing, and when it is unsure the task pays one copy.

## Makers

A maker that holds anything mutable makes its first batch in the spawner. If its bytes have changed, it makes the rest there
too, which is the plain loop. Making every task at once was simpler, but a `first` over a billion tasks with a captured table
would pass the limit on a step. A batch holds one task for each 8 bytes of the maker, so unpacking it costs each task a constant.

## One object in several tasks

The first version failed a write only if a waiting task read the object, and failed `==` between equal objects from two senders. That left
a sibling's write unseen, and copies that were two objects to `indexOf` or to any later task.

| Option | Verdict |
|---|---|
| Keep failing, in more places | Not built. The JDK compares arrays by identity in `indexOf` and in every map, where nothing can be caught |
| Run a subtree again as plain Java, in one task, once a write is seen | Not built. It gives every plain value, but a failure passes by continuations, so joins would need a new kind of vertex; and the job would silently run on one core |
| Walk a run's steps first, and label what two of them reach | Not built. A maker reaches every row of its matrix, though each task gets one, so `i -> new Solve(boards[i])` could not work in place |
| **Label an object when a second parcel holds it, and patch the first** | Chosen |

A label is a depth and a number. It stays with the object in tasks and values, a run that gets two copies keeps the first, and no task may
leave the object changed. The innermost continuation that takes in all holders releases it, so a loop may update its centroids between
rounds. Labels must not outlive their step, or two siblings' would be taken for one. A step with no last continuation gets one from the runtime.

Immutable objects are labelled only in a job whose code has an `==` that could tell, or that searches for a lambda. Other jobs keep the short cut for small tasks.

Objects in static fields travel by number, arrays and collections too. A field that only the root reads is left out, since solving a static
puzzle in place was everyday code that had its plain value.

## Where there is no plain value

The silent cases of this section were mended later: see [lost writes](bugs/lost-writes.md).

Two machines cannot share one object, so a task that leaves a shared one changed fails. That refuses two kinds of job whose plain value it would have
had: siblings that sort disjoint ranges of one array, and siblings that are passed one memo map. Telling them from a tally needs each task's reads,
which would be a guard on every array load. The message says what to write.

The task model defines three things that plain Java has no reading of:

- **Shared tasks, checked tasks and searches know only contents.** Equal ones are one task, and a liar must not pick a sharing that a check accepts. ([Mended since](bugs/search-copies-the-problem.md).)
- **`any` has no order.** A sibling that fails for its write does not stop a true one, which is the plain run that takes that one first.
- **A slot sends its value to each waiter,** in no order. A bare array or collection is watched all the same. A record of several is not: the
  wavefront among the real jobs works on its edges in place, each neighbour on another, and one lambda reads them all. Two waiters that change
  and read the same part of such a record would differ from a left-to-right run, silently.

Also still silent: a view that a parent made, gave to a task and got back no longer follows its original once the label is released.

Forty new jobs were written after the design, half of them to share something. Three differed silently at first: a row of a table that
`Arrays.asList` had made look written, a lambda under `indexOf`, and an array from a memo that a continuation changed. All three are mended. Of 21 more, written to be refused needlessly,
five were, and are mended too: four kinds of memo key, and a nested continuation that counted as reading its whole task.

## The test

`InliningTest` writes a job from the allow-list, with a call to each of its methods on a random graph that came by each route. It
compares the outcome, and the fuel after each call, between inline, cut and decoded runs. Forty rounds passed. It fails within four
seeds if strings or records are shared again, and at the first writing method if the `writes` tags are ignored. It also found that
`Arrays.parallelSort` of objects had never linked.
