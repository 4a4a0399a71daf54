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
| Give each object an identity that lasts across tasks | Not built. It alone gives every plain value, but equal tasks would no longer have equal IDs |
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

## Where there is no plain value

Two tasks cannot share one object. Failing on every write to a shared object would refuse jobs that the manual invited, in
which siblings scribble on their own copies. So a task fails only if a task that waits for it reads the object, or if a view of it
came along. A continuation often captures its whole task, so only the components that its code reads count.

A checked value is reduced to its contents, as all values once were. Otherwise a liar could pick an order or a sharing that
the check accepts.

These still differ silently from plain Java:

- a sibling does not see an earlier sibling's write;
- two copies of one object that came from different tasks are caught by `==` only in the task that received both. Inside
  the JDK (`indexOf` on arrays), or once they are passed on, they are two objects;
- a static object that holds an array arrives as a copy, so it is not `==` to the original;
- a `subMap` or `headSet` loses its bounds.

## The test

`InliningTest` writes a job from the allow-list, with a call to each of its methods on a random graph that came by each route. It
compares the outcome, and the fuel after each call, between inline, cut and decoded runs. Forty rounds passed. It fails within four
seeds if strings or records are shared again, and at the first writing method if the `writes` tags are ignored. It also found that
`Arrays.parallelSort` of objects had never linked.
