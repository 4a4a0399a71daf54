# Collections arrived as others that behave differently

**How it showed.** A job's own map whose `get` gave 0.0 for an absent key gave null after it had travelled. Its own `AbstractCollection` became equal to a list. Sorting a travelled `singletonList` threw. `Map.of`, `Set.of` and a travelled `List.of` answered questions about null, and a travelled `Arrays.asList` took elements of any class. A `subList` became an `instanceof ArrayList`. `BigInteger.valueOf(3)` and `MathContext.DECIMAL64` lost their identity. A comparator with a base class could not travel. An independent tester, a model, found most, and [the earlier batches](../plain-java-batches.md) the rest.

**Cause.** The codec sent each collection as the nearest of a few kinds, and never asked whether the job could tell.

**Fix.** Those lists, sets and maps have kinds of their own, and the JDK's cached objects are constants. An author's comparator or collection travels whole with its base classes. What must still go as a copy of another class fails if it has a reading method of its author's, or if the author's code has an `instanceof` or a `getClass` that could tell (`Lookalikes`). The job's own result is exempt, since no task reads it.

**Test.** `SharedObjectsTest`, from `ReadOnlyListsKeepTheirWays` to `ProblemWithAnInheritedCounter`.

**Cost.** An own collection that cannot travel whole now fails even if its `contains` or `toString` does the usual thing. Asking `Map.of` or `Set.of` about null throws, as in plain Java.

**What is left.** A library's collections are trusted to keep their interfaces' contracts. Casts were [mended later](cast-of-a-travelled-view.md). A wrong store succeeds in a travelled `Arrays.asList` whose array is of a JDK type that cannot travel. The tester's other three cases are choices that Java leaves open, and are in the manual's table: all arrays of a type print alike (a memo that is keyed so [now fails](memo-keys-lost-something.md)), and an entry or a `subList` goes on working after its collection has changed in structure.
