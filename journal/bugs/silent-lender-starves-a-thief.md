# A lender that offers and never answers starves a thief

**Found** by reading, after traces showed idle peers that passed up twenty offers while they waited for one answer.

**How it showed.** In a test, one peer offered a thousand tasks every 20 ms and answered no request. The idle peer never asked the honest lender that had a task.

**Cause.** A request holds the thief's core for up to 0.4 s. The thief then asked whoever had made the largest offer meanwhile, which was the liar again.

**Fix.** Once offers have come to nothing for 0.4 s, a thief [asks up to three lenders at a time](../waits-for-work.md). Three liars who aim at one peer can still do this.

**Test.** `FindingWorkTest.aLenderThatKeepsOfferingAndNeverAnswersDoesNotKeepAThiefFromOthers`.
