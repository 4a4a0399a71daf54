# What the JDK's collections let a job see

A disagreement between honest peers is worse than a slow job: a panel can turn it into a lie proof, and the
loser is shunned. Reading the JDK's `HashMap` showed two ways for a job to cause one.

## Ties in hash bins

A bin with many keys of one hash code becomes a tree, ordered by `System.identityHashCode`. The tree's shape
decides which keys `equals` and `compareTo` see, and how often. A job that counts those calls
among 300 keys answered 108164, 109845 and 108164 in three runs, and with the agent 105154 each time.

| Option | Verdict |
|---|---|
| Make short `equals` calls free (what we had) | hides the count from the fuel, but not from the job |
| Refuse an `equals` that writes | refuses ordinary code such as iterators and cached hashes, and an `equals` that is pure but not transitive (points within an epsilon) still sees the shape |
| `-XX:hashCode=2`, one identity hash for all objects | closes it, but puts every key of the sandbox's own identity maps in one bucket |
| Our own copy of `HashMap` and its kin | every type in a job would need renaming, and `Stream.distinct` has a table of its own |
| **An agent that replaces the two identity hashes in `tieBreakOrder` with 0** | closes it for every table, in 30 lines. Ten worker starts took 2.2 and 2.5 s with it, and 2.1 and 2.2 s without |

Only the first and the last were built. The JDK's tree needs no particular order among ties, since a lookup
searches both sides. Workers, `quarry run` and `quarry replay` start with the agent.

## The `a == b` shortcut

The JDK skips `equals` for one and the same object. A task that carries on inline holds its parent's records,
and a checker holds decoded copies. So a record's `equals` now begins with the sandbox's free comparison by value,
and returns true before any of the author's code or fuel. The price: that comparison is not metered, so two deeply
shared records can take exponential time. It looks for cancellation at each record. Pricing it would mean giving
up the shortcut, which makes `node != end` linear.

The JDK's own `List.equals` on shared lists has no such hook. The worker halts once a cancelled step has burnt
another second of CPU time, and the steps beside it run again; `ProcessWorkersTest` holds that.

## JDK releases

Sorts, streams and Unicode tables change between feature releases, so the runtime version is the feature release
times 1,000 plus our revision. Refusing any JDK but 25 was the other choice; this way a lab that is all on 26
still works. Updates within a release are trusted, and only 25.0.3 was run.

## One hash code for an enum

Job code got a name's hash for an enum, but the JDK's `List.hashCode` called the real method. A list class of the job's therefore
missed an equal `List.of` key.

| Option | Verdict |
|---|---|
| Leave an inherited `hashCode` to the JDK | mends `AbstractList`, and then differs from Guava's lists, which have their own |
| The agent changes `HashMap.hash` | every table in the worker would run metered code, class loading included |
| The agent changes `Enum.hashCode` | a JVM without the agent is silently wrong |
| **Write the name's hash into `Enum.hash`, the JDK's own cache** | built; it needs `Unsafe`, and fails loudly without |

Arrays have no such field. A collection class of the job's that hashes one fails, since no equal JDK list could match it.

## Messages of the JDK's exceptions

They were left out because compiled code throws preallocated exceptions without one. `-XX:-OmitStackTraceInFastThrow` ends that, so
`/ by zero` is back, also in failure reports. The price falls on a loop that lives on catching the JVM's exceptions, which now takes the slow
path each time. That was not measured.
