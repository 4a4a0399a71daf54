# An heir's copy waited behind a newcomer's other copies

**How it showed.** In `attrition` of the default line (seed 17516, at 4f6a402b), a job at f = 2 with eleven keepers among twelve peers stayed stranded, and gave its right value as not final.
Three pairs of peers were destroyed about 20 s apart. Each pair's successors were up for about 13 s before the next loss, and none of them took a seat in that job.
A job at f = 2 that was saved 11 s earlier outlived the same losses.

**Found by** the check of promises. Its record and databases were not kept, so the cause was traced in new runs, with a log of each step of each hand-over.

**Cause.** A new peer copies hundreds of ended jobs' values and inputs at once. Downloads take turns, one chunk each, so the inputs of a seat got one turn among them all. Only jobs with inputs were slow,
and only in a grid that had many results. By its times, the stranded job is the one with 3 MiB of inputs whose submission was also late.

**Fix.** Copies of ended jobs wait in a queue of their own, which gets every other turn. Neither kind can starve the other.

| Twelve peers on six overloaded cores, after four minutes of load | Before | After |
|---|---|---|
| Slowest copy of 3 MiB by an heir | 31.4 s | 8.0 s |
| Slowest copy of 9 MiB | 19.2 s | 9.8 s |
| Slowest hand-over, with the wait for a new peer to start | 25.6 s | 12.8 s |
| Simulated: from a loss to the seat, with 60 MiB to fill at 20 Mbit/s | 15.9 s | 6.7 s |

The real runs are one each, beside other work that differed. Neither stranded a job.

**Wrong guesses.** The 15 s that a hand-over waits for absent keepers' receipts were suspected, but in the slow cases that were read, the missing receipt was the heir's. An heir answers only the first keeper that invites it,
and the others repeat their invitations ever more rarely. Answering them all was built and dropped: the keepers' turns are 2 s apart, so one of them always asks again within about 2 s.

**What stays.** A machine that is starved enough takes any time to copy. The promise covers two losses [before the lost peers are replaced](../../docs/guarantees.md#a-saved-job-reaches-a-result).

**Test.** `SlowHeirsTest.aNewcomerTakesASeatWhileItIsFilled`.
