# An upgrade in the middle of a job hid its false step

**Found by** a model tester, on real peers of two releases.

**How it showed.** Two machines with one bug spoiled an early step of a job under release 0.6.0. The peers upgraded and finished the job. Both machines were then convicted, and `result` still gave the false value, which 0.6.0 would have withheld.

**Cause.** The new facts were built on stored ones, which list no [groups of signers](../who-signed-together.md). So the result had a list that looked whole, and lacked all the earlier steps.

**Fix.** A list says if it rests on such a fact, under its voters' signatures. That result is in doubt once any f + 1 of its voters are shunned, like one of 0.6.0.
Leaving the list out would have been shorter, but the later steps could then not be repaired.

**Test.** `SourcesTest.alsoIfThisReleaseHasFinishedTheJob`.
