# A keeper took the root's former holder for a backup

**Who found it.** `WarrantsTest.needlessLoansCostAJobLittle`, after unrelated changes had reordered its events. A model developer traced it.

**How it showed.** The first keeper lied by lending copies of the root. The job took 2.6 times its sequential work, where 2.5 are allowed and 2.1 are usual. That was the worst of 160 seeds.

**Cause.** During a hand-over, a keeper asked the others who held the root. The old holder then gave its loan back, and named its successor. The others' answers came after that, and still named the old holder.
Since the root was due for a hand-over, the keeper took that for a backup, and lent to the old holder again. That peer also had a copy from the liar, which two lenders now warranted until the next hand-over.

**Fix.** For a second after a holder has handed over, a keeper that has another holder ignores word that names it.

**Test.** That test, which fails without the fix.
