# A NaN gave one shared task two prints

**Found by** a model tester, on grids of honest peers.

**How it showed.** A wide recursion whose tasks held a NaN gave wrong values at f = 0. At f = 1 it failed as unrepeatable, and honest members were shunned.

**Cause.** A record showed its doubles to a print by their raw bits. Which NaN a sum gives depends on whether the JVM has compiled it, so cold and warm workers listed different levels. Runs and the merged root named tasks only by their places in the level.

**Fix.** A print sees one NaN, as an encoding does. A level also has a name now: its size and a SHA-256 of its tasks' encodings. The root's cut, each run and the merged root hold that name.
A host that finds another level gives the run up, a checker gives no vote, and the root takes no values. So any other cause of different levels, such as fuel at the limit, costs only time.

The root's graph follows from the name in its cut, so its checker no longer lists the level. A made-up name only has its runs given up, which any host could do already.

**Tests.** `SameFactsTest.tasksThatDifferOnlyInTheirKindOfNanAreOne` and `MergingTest.valuesCountOnlyForTheLevelThatIsNamed`.
