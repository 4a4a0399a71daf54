# One notice holds a result twice (open)

**Who found it.** A model developer, in a [trace of the simulated fleet](rounds-begin-again.md#the-fleets-last-14-minutes).

**How it showed.** A job had its result, and its keepers held it for 303 s for one notice that no second member had given and that no keeper ran. The result was then repaired after a conviction, and held for 301 s more, for the same notice. Its value was right.

**Cause.** `Quarantine.begin` gives each outcome a new hold of eight of the job's steps. A notice stays in `OpenDisputes` when a hold ends, and nothing records that it has had its time.

**No fix yet.** A notice that has outlasted one whole hold should not start another, unless a second member gives it meanwhile. Newer notices must still get their full time.

**Test.** `RepeatedHoldTest` is expected to fail. A newcomer tells of a late check, without its item, and is gone. Two peers that alone signed the job's first steps are convicted during the hold. With steps of 30 s, the repaired result then waits 244 s.
