# Idle peers waited far longer than two seconds for work

Five cases, from the lists of known bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After steps of 30 s, a game took 22 s to fill 16 idle peers | A thief took no backup until it had idled for as long as its last step, and speculative tasks count as backups | It waits a second at most | `SpeculationAfterLongStepsTest` |
| Peers held loans that they had no memory to start | A thief named its whole heap | It names what is free, and gives back what cannot start | `HungryJobsTest.sixteenTasksReachSixteenIdlePeers` |
| A job that fitted 3 peers of 400 waited 11 s, and drew 115 requests a second | Boards and lenders ignored memory until the thief asked | Both know it, and some of the names that go up are those with most | `RareHeapsTest` |
| The later tasks of an `any` filled one core of a peer each second | A holder's own idle cores waited two ticks for each level | They wait 300 ms, once, as a thief does | `KnownWaitsTest.idleCoresGetTheTasksOfAnAnyWithinTwoSeconds` |
| A `first` left most of 256 cores idle | A holder lent eight far tasks at most, one to a request, and ran none itself | Idle cores get them without limit, the nearest first | `KnownWaitsTest.andThoseOfAFirst` |

The last fix at first made a hang, which a model testing it found: the parts of a far task were deeper, and so took every core from the leftmost one. They now go last until all to their left has ended (`FarTasksTest`).

**Cost.** After long steps, idle cores take backups sooner, so more steps run twice. Idle cores run more tasks that turn out needless.
Of 16 simulated `first` jobs, ten ended up to 38% sooner, and three up to 25% later. Their CPU time grew by up to twice.

**Still open.** `fleet --seed 1 --duration 4m` has a worst wait of 1.7 s on 250 peers, and of 2.5 s on 1,000 without inputs or drain. There, waits passed 2.2 s only while all jobs were being cancelled.
The worst thief kept to its own crew for 0.8 s, and then asked three victims in vain, one after another.

The long waits of the full run come in the drain, on 1,000 peers only: six runs on 100 to 500 peers gave 1.2 to 2.0 s. One new job, with 86 MB of inputs, had the ready tasks, and the idle peers had all named it as one of which they wanted no more.
A peer does so while it has more steps that wait for the job's inputs than it has cores, or just after such a wait has failed. The job's keepers could not serve so many readers. So those peers had work, and lacked its bytes: more tasks would not have helped. The meter counts their cores as idle. Before that, the worst wait was 3.3 s.
