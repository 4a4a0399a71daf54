# One needless loan held a job for ever

**How it showed.** A liar lent one task of years, deeper than any real one, in a real job's name. That job, of 40 s of CPU, did not end in 15 minutes. Loans in the name of an ended job of a higher priority starved its researcher's next job too.

**Found by.** The list of 0.2.0's known bugs asked for a bound on needless loans. The earlier liar lent only tasks of the job's own size.

**Cause.** A peer runs a job's deepest task first, so the needless one and all that it spawned had every core. A peer whose lender kept renewing never asked whether the job had ended.

**Fix.** The tasks that a peer holds of one job take turns: one that was passed over for 5 s goes first (`Rota`). A peer asks every two minutes about a job that has its cores while another is there, and takes no more loans of one that has ended (`EndedJobs`).

**Test.** `EndlessLoansTest`. The jobs end within a few minutes.

**Cost.** Those questions to keepers. The bound is loose: needless work still takes the researcher's share of the other peers, so the job may run at the pace of the few that hold its real tasks.

**What failed.** Proof that a job needs a task was [rejected on paper](../deadlines.md#what-is-still-missed). At first a task that was passed over also went before the job's checks, which slowed an honest job that was short of memory by a fifth. It now does so only if going first has not been enough.
