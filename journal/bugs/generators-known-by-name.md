# A generator with other names gave every task the same numbers

**Found by** model testers, in each trial since the check was added.

**How it showed.** Four Markov chains took one path, certified. A draw called `nextState` counted as seeding, as did a `fill` that draws. A generator that kept the `Random` it took its start from counted as a wrapper.
One whose draw is called `next`, a scrambled `long` and a constant seed behind a marked flag were never checked.

**Cause.** Draws and seeds were known by their methods' names.

**Fix.** They are now also [known by what the code does](../generators-without-names.md). That entry says what is still missed.

**Test.** `GeneratorsTest`, in which two such cases are expected to fail.
