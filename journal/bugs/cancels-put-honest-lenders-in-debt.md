# Cancelled jobs put honest lenders in debt

**How it showed.** On eight simulated peers of four cores, with no liar and no fault, one researcher cancelled twelve jobs after 20 s each.
Another's job of 20 rounds then took 47 to 49 s in place of 14 to 15 s, on three seeds.

**Found by.** A model's [second reading](../changed-tests-0.4.md) of [credit](../credit.md).

**Cause.** A cancel makes every lender release its loans unfinished, which is what a waster does. One loan's charge was capped, but the charges of all jobs added up.
A debt fades at 1% of the time that passes, and loans of under a second pay nothing off. So members came to give each other only cores that had idled for seconds.

**Fix.** `work/LendersCredit` keeps the balances apart for each job, and forgets them after ten quiet minutes. A job's debts are in force only for 30 s after a debtor lends a task of it again.
The job now takes 14 to 15 s.

**What failed.** At first any loan or charge put them in force. A cancel's own charges then kept idle cores from the next job for over 2 s.

**Not chosen.** A refund once the job is known to have ended. A holder is told only of the release, so each would have to ask the keepers.

**The price.** A waster gets its first loss at each peer once for each job that it names, and credit gains less. Here a liar drops endless loans for three minutes, beside a job of 204 s.

| Design | Seconds, by seed |
|---|---|
| No credit | 373, 376, 377, 381, 376, 377, 377, 376 |
| The first fix | 271, 301, 395, 342 |
| Now | 378, 271, 370, 407, 362, 345, 319, 376 |

The two seconds are a promise, and cancels are common, so that came first.

**Still so.** An honest member who passes a liar's task on is charged when that is dropped, and is avoided in that job.

**Test.** `CancelledLoansTest`.
