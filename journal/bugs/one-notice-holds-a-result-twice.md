# One notice held a result twice

**Who found it.** A model developer, in a [trace of the simulated fleet](rounds-begin-again.md#the-fleets-last-14-minutes).

**How it showed.** A job had its result, and its keepers held it for 303 s for one notice that no second member had given and that no keeper ran. The result was then repaired after a conviction, and held for 301 s more, for the same notice. Its value was right.

**Causes.** `Quarantine.begin` gave each outcome a new hold of eight of the job's steps, and nothing recorded that a notice had had its time. And no keeper could run the item, since it was over 32 KiB and so not in the notice.

**Fix.** A notice that has been open for one whole hold starts no other, unless a second member gives it. Newer notices get their full time. A keeper whose turn it is to run a large item now asks its host for it.
That ends the first hold after about one step if the host is there, and catches a false run that used to go uncompared.

**What stays.** A host that tells of a large item, and is then silent, holds the job once for eight steps. A liar can do so on purpose. It looks exactly like an honest laptop that sleeps and may come back, so a shorter hold would thin the defence.

**Tests.** `RepeatedHoldTest`, in which the repaired result waited 244 s. `UncomparedRunsTest.keepersFetchAndRunAnItemThatIsTooLargeForItsNotice`.
