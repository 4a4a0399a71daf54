# Some calls did unbounded work before they paid

**How it showed.** `transferTo` and `replaceAll` could fill the heap. `hasNextLine` scanned a megabyte for 1,000 fuel.

**Found by** a model testing the limits, and by [the survey of prices](../prices.md).

**Cause.** They paid afterwards, or a flat price.

**Fix.** The first two pay as they go, and stop at 512 MiB. A scanner pays for the token that it found.

**Still open.** A scanner's failed matches, and the JDK's functions composed with themselves (`KnownDifferencesTest.deeplySharedPredicatesPayForTheirCalls`). [Deeply shared lists](recursion-in-the-jdk.md) now pay.

**Test.** `JdkCallsTest` and `LimitsTest`.

**Cost.** One `transferTo` moves at most 512 MiB, unless the job's own `write` takes it.
