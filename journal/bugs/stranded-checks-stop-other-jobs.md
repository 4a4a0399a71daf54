# A job that found no checkers stopped other jobs

**How it showed.** With three members at work, a job at f = 3 could get nothing certified. Another researcher's job of 70 s then did not end in five minutes. No liar is needed.

**Found by.** Reading the code, with the question of what one member can still do.

**Cause.** A host starts no new work while it is far ahead of its checks, and counted the open batches of all jobs together.

**Fix.** A batch that has waited 15 s, and four times its own time, holds back only its own job.

**Test.** `StrandedChecksTest`.

**Cost.** In a grid whose checks are that late, each job may be ahead of its checks by the full allowance.
