# Two holders of a root run the job side by side (open)

**How it showed.** After a change to how work is counted, `CostOfAConvictionTest` (rounds, one lost peer) did 5.4% extra work, where it allows 5%.

**What we know.** On 28 seeds, the extra runs usually took 274 to 364 s. They took 436 s on seed 20 before that change, and 474 and 646 s on seeds 1 and 5 after it.
The three outliers had 7 to 16 `loans_merged`, where the median is none. No answer was wrong. Our first guess, that specimens had grown, was wrong.

In both runs that we traced, a keeper had lent the root to a backup. The old holder did not hand over, and both ran the same rounds for 25 to 45 s, while that one keeper asked every three seconds.
A holder obeys only its oldest lender, or two keepers.

- On seed 1 the first keeper lent it, and six others followed at once. Each asked only once, to no effect.
- On seed 5 the seventh keeper lent it, so only the eighth could follow.

**Not shown.** The followers' one request may come too early. A backup ignores it while it loads the job, and refuses it before it has the loan.

**Test.** None forces it yet.
