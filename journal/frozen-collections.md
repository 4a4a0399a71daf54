# How a static collection of the JDK's becomes read-only

**The problem.** Static state freezes when its initialiser returns. The rewriter puts a barrier before each of the job's own stores, but it cannot rewrite `java.util`. A write
may also start inside the JDK: `Collections.sort(STATIC)`, `toCollection(() -> STATIC)`, or an inherited `clear()` that removes through a borrowed iterator.

**Options.**

| Option | Verdict |
|---|---|
| A check at each of the job's calls | Misses the JDK's own calls. Used only for `EnumSet`, below |
| `Collections.unmodifiable*` | Its exception can be caught, so a job would go on with another value than in plain Java. It also changes the class |
| A wrapper that extends the class and delegates to a plain one | `EnumMap` and `BitSet` read the fields of their arguments, and a job's subclass needs real inheritance |
| The subclass for every collection, in tasks too | Simplest, but every task would pay, and the JDK's short cuts for an exact `ArrayList` would be lost |
| **A generated subclass, for initialisers only** | Chosen |

**How it works.** `CollectionClasses` generates a subclass from two lists of names. Reads are inherited, views come back guarded, and any other method stops the task if the object is frozen.
An initialiser and a task may run the same `new ArrayList()`, so after the constructor a branch asks which is running. An initialiser gets a twin of the subclass that takes over the fields, so no `hashCode` or comparator
runs twice. A job's class that extends a collection extends the subclass. A mutable collection that reaches a static field in any other way cannot be frozen, and a read of that field fails. So a
forgotten factory is loud, and never wrong.

**Cost.** Nanoseconds for each element, from the wall time of `quarry run` over 10^9 elements less its start. One run each, on a loaded machine, so differences under 10% mean nothing.

| Read | Made by the task | Frozen | Frozen in 0.3.0 |
|---|---|---|---|
| `HashMap.get` | 2.8 | 2.8 | 5.0 |
| `for` over a list of 100 | 2.1 | 2.2 | 2.1 |
| `for` over a list of 4 | 3.3 | 3.6 | 3.1 |
| `for` over `keySet()` | 2.4 | 2.8 | 1.8 |
| `for` over `entrySet()` | 1.9 | 3.0 | 1.8 |

A prototype that generated the iterators too took 2.1 times as long to iterate. These are written by hand and made with a plain `new`, which the compiler can see through.

**What was not obvious.**

- The flag is a field that refers to the object itself. A boolean would be copied by `clone`, and `LinkedList.clone` fills its copy with `add`.
- Views must be guarded during the initialiser already, since `KEYS = MAP.keySet()` is an ordinary constant.
- Each `keySet()` and each entry gets a new guard, so `==` looks through guards. Otherwise `if (a == b) continue` in a double loop over entries would silently differ.
- A tree's `keySet().headSet(x)` asks the tree for a range, and later casts that to the JDK's class. It has to be rebuilt over the unguarded range.
- The spliterator of a tree's range is also an iterator with a working `remove`.
- Freezing `unmodifiableMap(jobsMap)` has to make its cached views, which runs the job's code in the middle of the walk. That code can change an object that the walk has passed, so the walk repeats until it runs none.
- A job's subclass could hide elements from the walk by overriding `iterator`. The walk reads a twin without overrides.

**Reads that write.**

| Read | What is done |
|---|---|
| `get` in access order | That constructor is not allowed |
| a map's first `keySet`, `values` or `entrySet`, a `BitSet`'s first `clone` | Called once while freezing |
| `size()` of a tree's range, which counts up in a field | A static range cannot be frozen. A task's own range is not shared |
| any read of a `Vector` or `Stack`, which holds a lock while the job's `equals` or lambda runs | They cannot be frozen: two tasks could deadlock |

**`EnumSet`** is sealed, and the design had given it up. But a static one is too ordinary to lose, and the JDK writes to a set that it is handed in few places. So in a job that uses enum sets, each call that could
write to one or make its iterator is checked, by the same lists of names. The JDK's own ways in are `Collections.addAll`, `toCollection`, the views that a job's own map returns, and the groups in a map
that `groupingBy` is given. That last one was a way into frozen arrays too: `counting()` adds to whatever `long[]` the map holds for the key. A write to a task's own enum set now costs a lookup by identity, which was not measured.

**Tests.** `FrozenSweepTest` makes each allowed call 100 times with frozen collections and arrays as operands and as the results of lambdas, and then writes through the result. It also calls each public method of each
collection, and of its views three deep, on a frozen object and on an unfrozen twin: over 58,000 calls, each of which must stop if the twin changed, and otherwise give the same. That found two differences: a sublist's iterator was no
`ListIterator`, and a tree's first entry was live where the JDK gives a snapshot. Each of four barriers was removed in turn, and a sweep failed each time. `FrozenCollectionsTest` has the tables that authors write, also under eight threads.
