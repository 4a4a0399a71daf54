# 0.2.0's export of a retired job no longer verified

**How it showed.** `verify` said that the text of an untouched file differed from what was signed.

**Found by** an independent tester (a model), with the released programs.

**Cause.** [An earlier fix](retired-job-called-certified.md) stopped writing `assurance` for such a job, and `verify` refuses any key that it would not write.

**Fix.** The first two formats may have that key, with the value that they gave it. `verify` does not repeat it.

**Test.** `UpgradeTest.anEarlierExportOfARetiredJobVerifies`.

**Cost.** None.
