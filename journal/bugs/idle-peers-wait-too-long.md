# Idle peers waited far longer than two seconds for work

Four cases, from the lists of known bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After steps of 30 s, a game took 22 s to fill 16 idle peers | A thief took no backup until it had idled for as long as its last step, and speculative tasks count as backups | It waits a second at most | `SpeculationAfterLongStepsTest` |
| Peers held loans that they had no memory to start | A thief named its whole heap | It names what is free, and gives back what cannot start | `HungryJobsTest.sixteenTasksReachSixteenIdlePeers` |
| A job that fitted 3 peers of 400 waited 11 s, and drew 115 requests a second | Boards and lenders ignored memory until the thief asked | Both know it, and some of the names that go up are those with most | `RareHeapsTest` |
| The later tasks of an `any` filled one core of a peer each second | A holder's own idle cores waited two ticks for each level | They wait 300 ms, once, as a thief does | `KnownWaitsTest.idleCoresGetTheTasksOfAnAnyWithinTwoSeconds` |

**Cost.** After long steps, idle cores take backups sooner, so more steps run twice. Idle cores run more tasks that turn out needless.

**Still open.** `fleet --seed 1 --duration 4m` has a worst wait of 1.7 s on 250 peers, and of 2.5 s on 1,000 without inputs or drain. There, waits passed 2.2 s only while all jobs were being cancelled.
The worst thief kept to its own crew for 0.8 s, and then asked three victims in vain, one after another. The waits of 45 s in a full run with the drain were not traced.
