# A task of 13 seconds failed for running ten minutes

**How it showed.** A count of the primes among 8,000 large numbers passed the limit on fuel. So would many quick searches in a long text or list.

**Found by** a review of release 0.2.0.

**Cause.** Calls paid beforehand for their worst case.

**Fix.** A composite number pays for one round of Fermat's test. Searches and comparisons pay afterwards, by their result. A stream's source pays when the next is made, and little if `findFirst`, `limit` or the like came between.

**Test.** The price cases of `JdkCallsTest`.

**Cost.** A search that gives only true or false and ends early pays for at most 1 KiB, however far it got. So it can take far more time than fuel.

**Left.** A sort pays n log n, also for what is sorted already.
