# Static fields: constant tables, but no state between steps

*Superseded by [frozen statics](frozen-statics.md). Only the frozen arrays remain.*

A step that sees what an earlier step wrote makes honest peers disagree. Yet jobs need tables in
static fields, and those are arrays, which anyone can write.

Where the analysis below guessed, a task is now [checked as it runs](bugs/static-fields-guessed-harmless.md).

## Options

| Option | Why not, or why |
|---|---|
| Refuse mutable statics | refuses `static final int[]` |
| A fresh class loader for each step | the engine runs millions of tiny steps a second |
| Checksum the tables after each step | costs their size each time, and concurrent steps see the write first |
| Fail on every write | Commons Math's `IterativeLegendreGaussIntegrator` caches its rules in a static `TreeMap`; and each JDK mutator, view and iterator would need a guard |
| **Freeze arrays; copy the rest for each step** | built |

The first four were rejected by argument, not built.

After the initialisers, `StaticSurvey` walks each field. A graph of arrays and immutable objects is
shared, and its arrays are frozen. A graph with anything mutable is deep-copied when a step first
reads it. A graph with an object of unknown kind cannot be read.

An array store checks a 64-bit mask of the tables' lengths, then scans the few tables of that length.
The guard is left out when no static field could hold such an array, or the method made the array.

## Cost

`scripts/bench-metering`, times plain Java, metering included, over three runs of the first version:

| Kernel | Ratio |
|---|---|
| nothing but stores to an array of the same length as a table (the worst case) | 3.8 to 5.3 |
| nothing but lookups in a static `HashMap` of 1,000 entries, which need no copy | 2.1 to 2.5 |

The scan was a loop, which kept the JIT from lifting the guard out of the job's own. Up to three tables of a
length are now compared without one, and the first row fell to 1.1 to 1.2.

## Leaks found by reading the first version

- A list counted as safe for lookups when one of its elements pointed back at the list.
- `Collections.unmodifiableList` returns its argument if that is a view already. The survey then saw
  an object made only of itself, and shared it with all that it held.

Both are in the tests now.

## A fresh copy is pure, but it is not Java

Copies kept honest peers in agreement, on wrong values. A tally that ten tasks had added to read 0. A lookup was given the
shared map before its argument had written to the task's copy. Meanwhile `static long nodes` and a memo array were refused.
The rule became: the plain value, or a failure at the line. Whether a table is a memo or a tally cannot be decided in general.

| Option | Verdict |
|---|---|
| Fail any task that leaves a static changed | sound, and 30 lines. It fails every memo and scratch buffer |
| Run the task again on what it left, and compare | misses a child that writes `RESULTS[i]` for its parent to read, since that is idempotent; doubles the cost |
| Carry the set of changed fields in outcomes | a sibling to the right depends on the change, and never gets that outcome |
| One dynamic rule for all fields | the writer and the reader of `RESULTS[i]` each look innocent alone: one is scratch space, the other a constant |
| **Choose one discipline a field from the code, and hold every task to it as it runs** | built |

Only the last was built; the others fell to the examples above. The disciplines are: put it back; set it before reading it;
write each element before reading it. Each alone makes earlier tasks invisible, so the choice among them is only a guess at which will
pass. The guess is the first use in a walk of the code. Purity still rests on the copies and the frozen arrays, never on the analysis.

Memos are the exception, because they read what they did not write. `Memo` proves the shape instead: one test of the looked-up value
against a constant; a miss stores under the same key expression; both sides give the same result; the miss needs nothing but the key;
it touches no other changing field. Each condition came from a job that looks like a memo and is not: a visited set, an ID
counter, a wavefront, a key without the task's own field, a count of misses.

- A lambda that is made before `computeIfAbsent` was at first left out of the miss, so a captured `this` passed. The test caught it.
- The root's constructor runs on the submitter, before the first task. The root's exemption as first task had to exclude what it writes.
- Guava's `ImmutableMap` caches its views in fields, and hands out views that could write. A library's instance field is judged by its
  assignments alone.

Initialisers had run in name order. Running them lazily in each task would be exact for one task and wrong for the second, at the price of
every table. They now run in the order of first use in the walk, and the three ways in which order can matter are refused unless that order is certain.

A second batch of 17 jobs, written after the design was fixed, found one wrong value and six needless failures. The wrong value: a tally
counted as never read, because its only reader was a lambda in a static field, which the walk had left out. Three of the failures were mended.
Three stay, and are in the test: a table filled up to a static counter, a scratch object with fields, and two rows that swap.

## Keys, and libraries' maps

Every part of a key's expression had counted as known, so `n % 100`, `a + b` and `"" + a + b` passed. Requiring a record or a list would have been
sound, and would have failed `row * 100 + column` and `a + "," + b`, which is how most people write keys. Comparing the parts of equal keys as the task runs
sees no collision between two tasks, which is the case that matters.

`MemoKey` follows only operations that can be undone. Where that depends on a range, the code checks it: the low part is below the stride, a product does
not overflow, a text does not hold its separator. The range is the same in every task, so no two tasks can collide. A key whose `equals` leaves out a field that
the miss reads, a constructor that normalises, and a sorted map with a comparator are no memos. A stride that is neither a constant nor a static final field or length fails, as does a negative part.

Libraries' static maps were all taken for caches, and a researcher's second package counts as a library. They now follow the same rules. Commons Math
stores a rule of quadrature under the length of its array, which no analysis here can prove, so its two caches are named in `StaticPlan`.
