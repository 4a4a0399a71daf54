# A hand-over during a recovery lost all the work below

**How it showed.** After two crashes, a deep tree did 13% of its work again on one seed of 40, against 1% on most. Two copies of one subtree ran to the job's end. No answer was wrong.

**Found by** a model tracing `KeptWorkTest` on other seeds.

**Cause.** A lender had read a lost task's homes, and had yet to run the steps that lead from its cuts to the loans below. It then handed its own task over. Its ledger had the cuts, but not what it had read, so its successor lent all those tasks afresh.

**Fix.** A ledger lists such a task as held by its writer. The successor finds that it is not, and reads its homes.

**Test.** `OneHolderTest.aLenderThatLeavesWhileItRecoversALoanPassesOnWhatLiesBelowThat`. On 16 seeds the rework was up to 32%, with a median of 11%. It is now at most 3%.

**Cost.** The successor reads those homes again, which takes up to 0.8 s.
