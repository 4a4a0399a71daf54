# Prices against real time

A task fails after 3 trillion fuel, which is meant as ten minutes. A task of 30 s must fit, so no call should take over 100 fuel a nanosecond.
[Many took thousands](bugs/whole-operands-are-charged.md), because they paid for whole operands.

## The rule

A call pays for what it is sure to touch. Too low a price lets a step hold a core for longer, which a job can do anyway with more steps. Too high a price gives a false failure, or under `attempt` a wrong value.

- A `cost` tag names a method that works the price out from the operands: `Prices` and `NumberPrices`.
- A call that may give its operand back, such as `List.copyOf`, pays afterwards for what it made.
- A stream's sources pay when it ends, and little if it could end early. They used to pay when the next stream was made, so a search with a stream in its predicate paid in full.
- A price runs none of the job's code and walks nothing, so a tree's range counts as empty.

Reading the old prices found two more mistakes. A factor under 128 had no bytes, which stood for "squared", so `big.multiply(TEN)` paid for a square. And bits counted as bytes, and bytes as four, also against the limit of 512 MiB.

## The survey

`PriceSurvey` in the runtime's tests is a main class. It calls each allowed method that has no fixed price with all combinations of small and large operands, and prints the fuel for a nanosecond.
It has operands for texts, arrays, collections, bit sets, buffers and big numbers. It has none for streams, readers, scanners, matchers or functions, whose prices were only read.

It ran on a loaded machine, after the testers' finds were mended. From `java.nio` on it timed 36,791 calls; the earlier packages were not counted. These were then mended, and not timed again:

| Call | Fuel a nanosecond |
|---|---|
| `fill`, `frequency` or `Set.of` with a large element | up to 70,000 |
| a decimal's `remainder` or `pow` with a `MathContext` | up to 14,000 |
| `String.replace` of a letter by itself | 500 |
| `arraycopy` of bytes | 180 |

It also filled its heap with one `replaceAll`, which [paid too late](bugs/unpaid-work-in-the-jdk.md).

Still above 100 are calls that the JDK skips in a special case: a hash table with a large capacity that never gets a key, `rotate` by 0, `gcd` of equal numbers,
`modPow` of a multiple of the modulus, a `StringJoiner` with huge delimiters that is never used, `MessageDigest.isEqual` of unequal lengths, and the cached text of a `StringBuffer`.
