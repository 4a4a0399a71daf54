# Why a signed job is never told "busy"

"Busy" promises that nothing of the job runs, and "saved" that it outlives two losses. Suppose that the client has sent the signed job, and then hears nothing.

| What happened | The true answer |
|---|---|
| The job reached no keeper | not "saved" |
| It reached all, and their receipts were lost | not "busy" |

The client sees the same in both, so after 10 s it can only say "no answer", with the ID. A second step, in which the client tells the keepers to start, has the same two rows for its own message.

So the grid says "busy" before the signing wherever it can foresee the trouble: [too many jobs at once](bugs/rush-gets-no-answer.md), [full lines](admitting-uploads.md), full disks and too few peers.
It cannot foresee a split, a crash or starved cores that come after that.
