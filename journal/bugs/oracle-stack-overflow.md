# A liar's loan overflowed the oracle's stack

**Seen.** `chaos-all` with seed 7320000, at 25e5e390, threw `StackOverflowError` while the judge of votes ran a task in sequence. The stack had 500 levels of one tree.

**Cause.** The lie of needless loans lends a job's root at a random depth up to 1,000, to make a new task of it. A skewed tree limits its left part by the levels that remain of its 40.
With none left, that part was one leaf, so the tree had a level for each leaf. The peers ran it correctly. Only the oracle recurses.

**Fix.** Below its depth, a skewed tree splits in halves. With that change alone the seed passes at 25e5e390, with 6,727 votes judged. `DisplacedRootTest` overflowed at all three of its depths before.
No code of the product was at fault.
