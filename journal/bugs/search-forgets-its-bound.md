# Branch and bound forgot its best solution

**How it showed.** Eighty searches of a third of a second never ended beside 8,000 tiny ones.

**Found by** a model that wrote a researcher's jobs.

**Cause.** The best leaf lived only in two caches, of 8 searches on a peer and 64 in a worker. Parts that waited then ran with no bound.
A finished part outlasts a restart as a hint in a ledger, and is not run again until the search ends. So what it had found was lost.
A leaf that was found in the last step of a loan was not even told to its lender.

**Fix.** Each part carries the best leaf of the cut that made it. A search that ends in one step takes no place in either cache, and a worker keeps 4,096. A peer keeps about 1,000 for each job, and tells its neighbours eight at each tick, in turn.
The latest leads go with each hint to its lender, and with each ledger to its homes. They include those that the peer has only heard, since it may run no step of that search.

**Weighed.** Reading leads back from the parts' outcomes needs no limit, but a peer has no codec, and does not know which tasks are searches.

**Test.** `SearchMemoryTest`, `LeadsTest` and `KeptLeadsTest`.

**Cost.** A part is longer by one path, which a worker that lacks it follows once. In a job with leads, each hint takes one more message, and a ledger is longer by up to 32 leads. A home that runs 0.4.0 drops them.
