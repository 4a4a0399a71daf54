# Status and profiles showed false figures

**How it showed.** After a blackout the span was too short. A resumed job claimed a speed-up of 137 on 8 slots. With no fault, a job waited 36 s of 60 "for recovery", and its longest step exceeded its span. The time left was 5 to 7 times too long after a wait, "100%" could stand for 9 s, and 9 of 8 peers were at work.

**Found by** a review of release 0.2.0.

**Cause.** Ledgers and compacted graphs did not say how long the chain to each task was. A resumed job divided all its ancestors' work by its own time. Any time with a borrower that gave no result counted as recovery. A step is a run of many tasks. The pace was an average over the job's life. Each task that a peer held counted that peer again.

**Fix.** A ledger's entry has its span, and a compacted graph keeps those of its parts. A submission records how long its ancestors took. `Waiting` counts only silence and lost work as recovery. The longest step is the longest chain within one. Keepers measure the recent pace, and forget it after a wait. A running job shows at most 99%. A peer counts under one of its tasks.

**Test.** `ProfileTest`, `RecentPaceTest`, `ApiTest.theTimeLeftComesFromTheJobsPaceUnlessItStandsStill`. On 8 peer processes, rounds of 4 tasks show a parallelism of 3.9 with no fault, resumed and after a blackout.

**Cost.** A few bytes in each ledger entry, report and resumed submission. The waits before a task changed hands are left out: adding a ledger's to those of its borrowers counted the same time twice. A task that a cut leaves behind counts the step before it, so a tree's span can be a few leaves too long.
