# A name meant an older job as the holders of a list took turns to sleep

**How it showed.** Two of a list's four holders slept while a job was saved, and woke as the other two fell asleep. For a second or two its name gave the older job's value.

**Found by** an independent tester (a model), on real processes.

**Cause.** A gateway is content with two holders, and one that has been away answers before repair reaches it. The peers that had stood in for it were no longer asked.

**Fix.** If a holder is silent for 0.6 s, the gateway also asks the next four peers and merges their lines. Requiring three holders would have failed every name while two are down.

**Test.** `ListHoldersTest`.

**Cost.** Four more questions while a holder is silent.

**Short turns.** Nobody stands in for a holder that is away for only a few seconds. So a new line also goes to the next four peers if a holder has not confirmed it in 0.6 s: `alsoIfTheySleptOnlyWhileItWasSaved`.
