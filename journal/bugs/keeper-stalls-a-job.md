# One keeper stalled a job for as long as it liked

**How it showed.** A keeper named itself as the root's holder, and gave each loan back as too hard to run. The other keepers waited longer each time, and took its word again.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** Both the word on who holds a root and a holder's word on its trouble were believed without limit.

**Fix.** `RootHolders` gives each a budget. Trouble delays the holder that reports it, and delays the root only when it comes from yet another member. A named holder gets a deadline of its own once it answers, and only a few times.

**Test.** `FalseTroubleTest`, and the lies `FALSE_TROUBLE`, `FALSE_HOLDERS` and `FLICKERING_LOANS` in `LiesTest`.

**Cost.** A root that really kills every worker is tried on more members before it is held.

**What failed.** With the budgets alone, a keeper that had disbelieved one true lead said for good that nobody had the root, in 10 seeds of 80 of `FlakyHolderTest`. A keeper whose root is on offer now asks the others again, at doubling intervals.
