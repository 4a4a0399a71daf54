# The last known silent differences

[The closing batches](batches-0.4.md) left four kinds of silent difference from plain Java, and the manual's table admitted a few more. This entry says how each ended. Two did not.

## A marked initialiser is a pure function

**Problem.** Eight programs differed because *when* a task ran a `@PerTask` initialiser mattered. A marked block set another marked class, and did not run in a continuation. Or a marked field
copied a table that its class filled later, so a task saw the table full. Each earlier fix had added one more event that starts a marked class.

| Option | Verdict |
|---|---|
| Start a marked class in each of its lambdas and methods too | Rebuilds its memo in every continuation, and does nothing for fields |
| Compare the other classes' marked state before and after | Costs its size in each task, names no line, and misses a read of state that the task has changed |
| Refuse a marked field whose initialiser names a changeable field of its class | Reads the code, misses helpers, and refuses `TABLE.clone()`, which is right |
| **Make the time unable to matter, and check that once, at load** | Chosen |

Every marked initialiser now runs at load, a whole class's too, under two checks.

- It may not use another class's marked fields, apart from final numbers, strings and enums, and the reviewed caches.
- What it reads of an unfinished class freezes at that read. The usual barriers then refuse a later write, at its line.

So it reads only what never changes, and writes only what it made. The run at load stands for every later one. That made the rest needless: the events that started a marked class,
a second finder of cycles, and a handler for an initialiser that throws in a task. A breach is a refusal, which no `any` can outweigh.

**The price.** 47 programs of the corpora lose their marked value and are refused at a line. Nearly all were written to attack the order of initialisers, and the test marks every one of their fields, also those that never change.
The natural loser is a constant that is worked out by another class's memo. A class with marked fields also has guards on the kinds of array that it holds, and each use of a marked field tests one more field of the meter. Neither was timed.

The same idea ended another row. A static `unmodifiableMap` asks the job's own map for its views as it freezes. It now asks after all is frozen, so that code can change nothing, and the walk need not repeat.

## A shared task keeps to its declared type

A shared task gets no loan if its declared value cannot hold its arguments. An unchecked cast broke that, and only the task's own `run` was checked, and only for arrays and collections.

| Option | Verdict |
|---|---|
| Always lend | One more task for each call, in every table over an array |
| Fail any value that holds a watched object | A subtask may rightly hand one back to the shared task |
| A continuation of the runtime's that checks the value | One more step to certify at each level |
| **Three bytes on the task or continuation that will give the value** | Chosen. The encoder then fails any object that the declared type rules out |

## Smaller cures

- **An inner `subList` that may have lost its outer one** says so in its bytes. A run that changes its size, and was also given a sublist around it that did not follow, fails.
  The first version had no such flag, and failed a test of 1,600 random families of views. It also counted the second copy of a labelled sublist, which no task gets.
- **Casts.** A lambda passed a cast to `Record`. Mending it showed the kind: a `HashMap` passed one to `LinkedHashMap`, and a static list's iterator was a `Record`. One predicate now serves `instanceof`, casts and `Class`.
- **The function of an `any` that changes a static** was stopped in one batch, while a later batch made a true task that a plain loop never makes. Such a function is now called from left to right first, as one that may change its captures already was.
  The analysis that spares other functions this only saves time.

## What cannot be cured: a write under `any`

Let task 1 be true, and let task 0 compute for a long time and then perhaps write. An `any` that answers on seeing task 1 gives one outcome whether task 0 writes or not. So there are three designs.

| Design | Price |
|---|---|
| Wait for the tasks to the left | That is `first`. Doing so only where an analysis says "may write" is sound, but it says so of any task that holds a list and changes some list |
| Fail the sharing, or a later read, whether or not anything is written | Fails a search over a shared `int[][]`, and every read of a static table after an `any`. If an analysis narrows it, that analysis decides results |
| **Leave the order open,** as `invokeAny` and a parallel `anyMatch` do | Kept. A write of a task that was not needed is lost |

The true task saw all as it was at the start and left it so, or it would have failed. So the job's value is plain Java's with that task tried first. The oracle now checks this: it tries other first tasks, and all five
such programs of the corpora match one. If *every* true task writes, as in `found[0] = i; return true`, each fails at that line, and so does the job, unless one wrote the value that was there.

## Also left

- An array store does not throw `ArrayStoreException` for the supertypes that the sandbox adds. The JDK stores to arrays too, and to refuse `new LinkedHashSet[n]` would refuse ordinary code.
- A search's call gets a copy of its node, and a checked value is a copy. The API says so.

## The oracle no longer trusts its own marks

If no two tasks use one class's marked fields, the marks may change nothing, so the job must also end as it does with them ignored. Every corpus and `scripts/compare-jobs` now check that.
To count by field was wrong: five programs reach one object by two fields, from the root's constructor and from `run`.
