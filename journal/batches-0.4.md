# Aimed batches against the frozen sandbox

**The bar** was two batches of 100 programs with no silent difference from plain Java, written independently after the last change. **It is not met.** Four models that had written none of the code wrote the programs,
and ran them with `scripts/compare-jobs`: under [the oracle](oracle.md), as `quarry run` does, and under many cuts.

| Batch | Aimed at | Programs | Plain Java's value | Stop or are refused | Differ, or depend on the cut |
|---|---|---|---|---|---|
| first | writes, initialisers, `@PerTask` | 104 | 30 | 64 | 10, with the oracle's own faults |
| second | the same, and 36 ordinary programs | 102 | 45 | 49 | 8 |
| third | the fixes | 113 | 41 | 67 | 5 |
| first | views, hashing, own classes, `any` | 105 | 58 | 25 | 22 |
| second | joins, slots, searches, large arrays | 106 | 80 | 20 | 5 |
| **closing** | static state | 100 | 69 | 22 | **9** |
| **closing** | travel | 103 | 76 | 22 | **5** |

In the closing batches no outcome depended on the cut, and all 81 programs that were written as a researcher would write them were right, or stopped with a true message. [Frozen statics](frozen-statics.md) and [travel](travel.md) have the faults and their fixes.
Whatever was not mended is a row in [the manual's table](../docs/sandbox.md), which is an admission and not a cure. [The cures](pure-marks.md) came later.

## What the closing batches found

| Kind | Programs | Why it stays, or what would end it |
|---|---|---|
| A marked class's block sets another marked class, and is not started by a continuation | 4 | A rule that a marked initialiser may not change another class, checked as it runs |
| A marked field's initialiser sees its class finished, and not as it was at that line | 4 | It is what running the initialiser again means. Refusing one that reads a changeable field of its own class would end it |
| Identity and idle changes of `Set.of` and `Map.of` | 3 | Java leaves these open. `copyOf` was mended |
| An analysis that trusts generics, or looks only at records' `equals` | 2 | See [travel](travel.md) |

## What it taught

- **An oracle with the same definition shares the definition's surprises.** It printed "same" for the eight programs of the first two kinds, and for the worst fault of the early batches, in which the failure's own advice led to a wrong value.
  Testers found those only by reading the values, or by running the source with its marks removed. A marked program of one task should equal its unmarked self, and that check is not yet automatic.
- **The differences changed their nature.** Under 0.3.0 each batch found 8 to 52, in rules that guessed. Now they gather where `@PerTask` meets the order of initialisers, and where the runtime substitutes a JDK class.
- One is natural code: `found[0] = i; return true` under `any`, where another true task outweighs the stopped one. Failing the job for it would make every `any` wait for the tasks to its left, which is `first`.

## After plain classes and libraries

Each capability that widened the allow-list brought new differences. [One batch](pure-libraries.md#what-an-independent-batch-found) found 16 in 132 programs. The next, by another model, found 23 in 105, and five more that the manual listed.
None of its 29 natural programs differed.

| Kind | Programs | What was done |
|---|---|---|
| **A date parser's error prints a map in the order of addresses.** `Step.attempt` made that text a value, so honest peers disagreed, and a job on four peers made no progress for 104 s | 2 | The message ends before the map. `RepeatabilityTest` has it |
| A stand-in calls other overridable methods than the JDK's class does, which bypassed an escaping `FilterWriter` | 7 | Mended, but `printf` still writes in one piece |
| The analysis that spares identities missed the JDK's own `o == this`, in wrappers and entries | 2 | Any `equals` of a plain class, and any wrapped set or map, now counts as comparing objects |
| A chained comparator was rebuilt through a job's override of `thenComparing` | 1 | It is built by its constructor, as the other composed functions are |
| A `ByteBuffer` wrote to an array that a marked initialiser had frozen early | 1 | Such arrays are compared when the class's initialiser ends |
| Other texts of errors, the identity of dates, a property as a number | 10 | Two mended; the rest are rows of the manual's table |

`compare-jobs` called the worst one "same", since it uses one JVM, in which an enum's address never changes. A batch must also run in a second JVM, as with `-XX:hashCode=2`.
Giving `ChronoField` fixed hash codes was the other option. It lost because the fields of weeks are no enums, and would still have gone by address.

A third model then aimed 100 programs at jobs with two values, and ran them in two JVMs with different locales, line ends and addresses. Twelve differed in new ways. Again no natural program did, of 29.

| Kind | Programs | What was done |
|---|---|---|
| **Two values:** CRLF in the data that a message quotes, `%01$n`, the error of a second `initCause`, and a date pattern with two weekdays | 4 | Mended. The last is now refused |
| **Two values:** addresses decide whether a bucket of a hash table becomes a tree | 2 | **Open.** Only an `equals` that counts, or one at odds with `compareTo`, can tell. Tables without trees would end it, but make a poor `hashCode` quadratic for every job |
| An override of `newLine` was skipped | 1 | It stops the task |
| A deque's capacity, a cached zero's identity, and three texts | 5 | Rows of the manual's table |

The count of new differences has gone 16, 23, 12, so it is not converging. Hardly any now lie in the rules on statics. Most lie in the breadth of the JDK that jobs may call.
