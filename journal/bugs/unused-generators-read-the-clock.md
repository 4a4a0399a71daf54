# Commons Math's tests and distributions failed for a generator that they never used

**How it showed.** A tester (a model) called `TestUtils.tTest`, whose initialiser could not run, and `reseedRandomGenerator`, which read the clock. Checking the advice that I meant to give, I found that no `ChiSquaredDistribution` could be made at all, even with a seeded generator.

**Cause.** Each distribution that is given no generator makes a `Well19937c`, which takes its seed from the clock. `ChiSquaredDistribution` makes such a distribution inside, and `TestUtils` keeps a test that has such a generator.

**Fix.** As the library is read, `UnusedGenerators` moves the forbidden call from that constructor to the first draw. A generator that gets a seed first, or is never drawn from, does no harm. Any other still fails with "give generators a seed".

**What I decided against.** A fixed seed would give every task the same numbers, with no warning.

**Test.** `StaticsTest.aLibrarysResetsAndCachesShowNothingOfOtherTasks`.

**Cost.** The sandbox changes two classes of one library by name. Each draw from a `Well19937c` costs a few more units of fuel.
