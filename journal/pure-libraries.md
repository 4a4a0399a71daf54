# Pure libraries run

## The problem

A new user tried ten libraries, and two ran. To measure more widely, twenty were chosen before any change, with a model-written first example for each. Six ran.
The others stopped at things that decide no result: a pool of threads that is never used, a logger, a `ThreadLocal`, a `StringReader`, a look at the clock for statistics.

## Options

| Option | Verdict |
|---|---|
| Put the JDK's class on the allow-list | Right where its code is the same everywhere and its price can be stated: streams in memory, `java.time`, `Scanner` |
| A trusted substitute | Each is code that a hostile job calls directly, and needs a price and a rule for freezing |
| Load the JDK's own bytecode as the job's | Its fuel would change with each update of the JDK, and it ends in `Unsafe` |
| Ignore a forbidden call whose result seems unused | That is the guessing that [was removed](frozen-statics.md) |
| **A stand-in that is loaded as one more library of the job** | Chosen for all that involves threads, addresses or the collector |

A stand-in is checked, metered and frozen like the job's own code. So it needs no price, it is the same on every platform, and a static `ConcurrentHashMap` obeys the rule on static fields with no new code.
A method that it lacks is refused with the advice for the real class. The job's class files are pointed at it by their constants, since the ClassFile API cannot rename.

## Smaller choices

- **A static `ThreadLocal` is not per task by itself.** That would have been easy to defend, but `withInitial(() -> new Random(42))` would then silently give each task the same numbers.
- **`new Random()` counts as a look at the clock,** and only in a library. The author's own is refused even with `--still-clock`, since the author can give a seed.
- **Decompression uses zlib, and compression stays out:** builds of zlib compress differently. Each stream holds 40 KB of ballast, or a job could fill a volunteer's memory outside the capped heap.
- **Time zones stay out,** as their rules change with updates of the JDK. Offsets work.
- **Reflection calls public constructors,** which Commons RNG and JGraphT need. Unused constructors are dropped, so a miss stops the task and is never an exception that a library could catch.
- **A library's refusals cannot all be known in one run.** Most libraries hold forbidden calls that no task reaches. The author's own calls, up to 100, and failed initialisers are reported together.

## Result

Sixteen of the twenty give plain Java's value, three of them with an option. Jackson needs one setting changed: `intern` stays out, since two tasks' interned strings could not be one object. The additions were made while watching these twenty, so the rate on other libraries will be lower.
Three caches joined the reviewed list by their names and failures, without a reading of all their sources. ojAlgo, LogicNG and Gson were not followed past their first refusal.

## What an independent batch found

Of 132 model-written programs, 16 differed silently, nearly all in the stand-ins: an `IdentityHashMap`'s views went by `equals`, a concurrent map's iterator showed removed keys, and a closed `PrintWriter` still wrote.
So a stand-in is safe by construction, but is not right by construction. One more had two ends under different cuts, since the analysis of array writes passed a reflected constructor's write to callers that it did not have.
Left as they are: `unlock` of a free lock, a NaN's bits from a `DataInput`, and a string that spells the internal name of a replaced class which its own class also uses.
