# The only checker left never started its checks

**How it showed.** `quarry lab sim chaos-all --peers 8` reported "no outcome without a quorum" at seeds 8200083, 8200350, 8200905, 8200929, 8201210 and 8201227.
In each, exactly f + 1 honest members were up. The one without a seat had accepted up to 24 batches, begun none, and said for 15 minutes that it was still at them.

**Found by** a sweep of 1,500 fresh seeds on c5982c8d, with 500 each on 8, 12 and 16 peers. No other seed failed.

**Causes.** In all six, an earlier fault had spoilt that member's disk for good, so it could not store the job's code.

- In four the disk hung. A fetch waited for its write with no limit, and so did every check and loan behind it. That fault was the product's.
- In two the disk was full, and the member rightly refused each batch.
- The scenario counted that member among the f + 1 who work, though the fault's own rule counts it as a loss. No outcome was possible.

**Fix.** A disk that ends no write for 30 ticks counts as full (`WriteWatch`), so the peer refuses its checks and gives its loans back.
The scenario spares one more member in place of one without a seat whose disk takes no writes. With only that change to 0.4.0, all six seeds give their outcome.

**Test.** `StrandedChecksTest.aCheckerWhoseDiskHangsGivesItsBatchesUp`.

**Wrong guesses.** That the batches waited for a third vote, and that a download rested with no timer.

**Cost.** A disk that takes over 30 s for one chunk loses its fetches. A peer still runs no code that it cannot store.
