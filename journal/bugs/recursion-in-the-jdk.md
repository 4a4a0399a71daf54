# Recursion inside the JDK took no fuel, and had no limit

**How it showed.** Comparing two deeply shared lists held a core for 132 fuel. Hashing a list that holds itself, or matching `(a|b)*` against a long text, overflowed the stack and ended the worker.

**Found by** a model testing the limits.

**Cause.** Only the job's own classes were metered.

**Fix.** The workers' agent has the `equals` and `hashCode` of collections, and the loops of regular expressions, report to `Nesting`. A long call pays as it goes, and one that nests too deep (100,000 collections, 250,000 repeats or 500,000 composed functions) fails its task at the line, alike on all peers. Short calls stay free, since their number can depend on addresses.

**Test.** `NestingTest`.

**Cost.** A loop that only looks up short lists in a map takes about a quarter longer. Millions of stages or brackets in a pattern still overflow the real stack.
