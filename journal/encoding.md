# One encoding for tasks and values

[Identity and order in travel](identity.md) later replaced the first two decisions, except for checked values.

## The problem

Votes compare bytes, so equal values need equal bytes. A cheap check makes that a matter of safety:
it accepts one *value*, and a liar who found a second encoding of it would get a result certified
that differs from the sequential run's. The bytes also come from strangers.

## Decisions

**Sets and maps are sorted by their keys' bytes.** Keeping insertion order would be deterministic
too, but `equals` ignores order, so a check would vouch for every permutation. Numbers and strings
are encoded so that their bytes sort as they do. Sorting then runs none of the job's code, and
integer keys still arrive in their natural order. The price is that a `LinkedHashMap` loses its order.

**One tag for each kind of collection,** not for each class, for the same reason. A component
declared as `TreeMap` is therefore refused, with its name, when it is first encoded.

**The reader accepts only what the writer writes:** one NaN, shortest integers and UTF-8, ascending
keys. A property test changes single bytes, and requires a refusal or a value that encodes to the
changed bytes. A check also encodes its input again and compares, since a job's own `equals` can
merge two keys.

**A check's value is compared with its generic type.** Erasure lets `[6, 7]` as integers pass for
`[6, 7]` as longs, in any check that never casts an element. `CheckTest` has such a check.

**Two styles.** Values name their classes and components, so a client prints JSON without the job's
code. Tasks name a class by its index: a record with one `int` takes 9 bytes, which lets a listed
join of a million fit in one step.

**All counts in a value share one budget,** its length. Checking each count against the bytes that
remain is not enough: 390 nested lists can each claim 16 million elements.

Java serialization was ruled out as neither canonical nor safe. Protobuf has no canonical form for
maps, and would need a schema for each job.
