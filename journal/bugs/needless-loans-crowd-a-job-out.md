# Needless loans slowed a job to the pace of one peer

**How it showed.** One liar lent endless tasks in a real job's name and renewed them. A job of 341 s on eight simulated peers took 2,499 s.

**Found by** the work on [credit](../credit.md), which left it as an expected failure.

**Cause.** Only idle peers asked for the job's tasks, and none was ever idle again.

**Fix.** [Appeals](../appeals.md). That job now takes 563 s. The needless work itself is not stopped.

**Test.** `EndlessLoansTest.loansThatAreRenewedForEverLeaveTheJobMostOfTheGrid`.

**Cost.** Four bytes in a loan for each loan above it. Peers of 0.4.0 ignore appeals.
