# Two lying keepers could erase a saved job

**How it showed.** Two keepers said that they had dropped the job as ended, and the other six dropped it too. It was on the list of 0.2.0's known bugs.

**Cause.** b + 1 unsigned words were believed. They exist for keepers that return after the retention, when nobody has the signed end any more.

**Fix.** While a record is younger than the retention, only a signed decision drops it: any end came later, so its holders still have it. After that it takes b + c words, and no quorum that votes.

**Test.** `SecondEndTest`, with two, three and seven liars; `RevivalTest` is unchanged.

**Cost.** A keeper that missed an end and reaches none of its holders keeps its seat until the retention is over.

**What failed.** More words than b + c cannot be asked for: after two restored backups, three tombstones are all that is left of a decision. That number alone still let three liars erase a job whenever one honest keeper was away.
