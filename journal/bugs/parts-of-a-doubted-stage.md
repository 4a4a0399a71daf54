# A stage gave parts that rested on a withheld result

**Found by** a model tester, on real peers.

**How it showed.** Two liars certified a false value, and were convicted. That result was withheld. But `result --partial` of a stage that read it gave over 700 false parts with no warning, while the stage ran and after it was cancelled.

**Cause.** A client [asked about a job's sources](doubt-lost-in-pipelines.md) only if the job had an outcome.

**Fix.** It asks for every status, so such a stage is in doubt from the conviction on. Its owner also learns early that it need not be waited for.

**Cost.** In a grid with any conviction, the status of a running stage takes one more round trip for each level of sources.

**Test.** `ConvictedResultTest.alsoToThePartsOfAStageThatHasNoResult`.
