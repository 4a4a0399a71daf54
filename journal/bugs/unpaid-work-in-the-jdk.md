# Some calls did unbounded work before they paid

**How it showed.** `transferTo` and `replaceAll` could fill the heap. `hasNextLine` scanned a megabyte for 1,000 fuel.

**Found by** a model testing the limits, and by [the survey of prices](../prices.md).

**Cause.** They paid afterwards, or a flat price.

**Fix.** The first two pay as they go, and stop at 512 MiB. A scanner pays for each look at its buffer, as any regular expression does. Paying for the token that it found left failed matches free. The JDK's composed functions pay like [deeply shared lists](recursion-in-the-jdk.md).

**Still open.** `contains` and `indexOf` can take the product of two texts' lengths. Charging that in advance would fail ordinary searches.

**Test.** `JdkCallsTest`, `LimitsTest` and `NestingTest`.

**Cost.** One `transferTo` moves at most 512 MiB, unless the job's own `write` takes it.
