# A needless loop or tree holds up the failure to its left (open)

**How it showed.** After one crash at f = 1, an `all` whose left task fails had no end in 170 s and 240 s. With no crash it ends within a minute. 0.4.0 did not end either, in one run.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** A peer runs a job's loops first, and then its deepest tasks. While the left task was lent, its lender began one to the right. The left task came back from the crashed peer, and was never the deepest again. Only an overlong step had to take turns with it, and these steps were short.

**Fix.** Taken back. In e7540eb7, a needed task that had been passed over for 10 s went first for 30 s, and the job ended in 38 s on real peers. But four cases of `OutbreakTest`, `LastTriesTest` and `LonePeerTest` then failed. Whether the rule harms those jobs or only moves their draws was not traced.

**Test.** `NeedlessLoopsTest.alsoAfterACrash` is expected to fail.
