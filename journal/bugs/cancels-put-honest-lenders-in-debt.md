# Cancelled jobs put honest lenders in debt

**How it showed.** On eight simulated peers of four cores, with no liar and no fault, one researcher cancelled twelve jobs after 20 s each.
Another's job of 20 rounds then took 47 to 49 s in place of 14 to 15 s, on three seeds.

**Found by.** A model's [second reading](../changed-tests-0.4.md) of [credit](../credit.md).

**Cause.** A cancel makes every lender release its loans unfinished, which is what a waster does. One loan's charge was capped, but the charges of all jobs added up.
A debt fades at 1% of the time that passes, and loans of under a second pay nothing off. So members came to give each other only cores that had idled for seconds.

**Fix.** `work/LendersCredit` keeps the balances apart for each job. A job's debts are in force for 30 s after a loan of it last came or ended, and are forgotten after ten minutes.
The job now takes 15 to 16 s.

**Not chosen.** A refund once the job is known to have ended. A holder is told only of the release, so each would have to ask the keepers.

**The price.** A waster gets its first loss at each peer once for each job that it names. Within one job nothing has changed: beside a liar who dropped endless loans for three minutes,
a job of 204 s took 264 s before and 258 s after, and 374 s with no credit at all.

**Still so.** An honest member who passes a liar's task on is charged when that is dropped. In the same run with four cores each, a job that began right after took 22 s in place of 15, and 19 s before this fix.
That now ends 30 s after the liar's job.

**Test.** `CancelledLoansTest`.
