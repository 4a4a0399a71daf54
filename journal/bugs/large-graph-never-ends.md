# A job whose step left a graph of over 4 MiB never ended

**How it showed.** All 1,500 tasks of an `allOf` with 3 KB each ended, and the job did not. The manual allows 16 MiB. From the list of 0.2.0's known bugs.

**Cause.** A claim may fold 4 MiB of certificates. The spawn counted against that, so no child was ever folded into it.

**Fix.** The cap is on what comes after the spawn. A graph is also made smaller once its finished tasks are half of it.

**Test.** `TaskGraphTest.aCertifiedGraphOfSixteenMiBIsFoldedWithItsTasks`. A whole simulated job with such a graph, in `LargeGraphsTest`, also passed before the fix. On five real peers, graphs of 4.6, 16 and 17 MB end in under 30 s with the value of `quarry run`, and one of 18 MB fails as it does there.

**Cost.** One check may carry 21 MiB.
