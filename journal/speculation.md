# Who runs the branches that may not be needed

**The problem.** Thieves take the shallowest tasks. Under an `any`, those are the siblings that a sequential search would
most often never reach. On a real grid, one Connect Four job of 1.8 s took 20.7 s of first runs.

## Options

| Option | Result |
|---|---|
| Lend every sibling at once | the first rows below |
| Younger siblings wait until the eldest is false | a binary search for one solution then has no parallelism at all, so not built |
| Tell games from searches by the shape of the graph | both are an `any` under a continuation, so they look alike |
| **Younger siblings wait, except on cores with nothing else to do, and except in a job whose outcomes are nearly all false** | the second rows |

The protocol can read booleans, so it needs no help from the job. A job with six false outcomes for each true one counts
as exhaustive, and its loans say so.

`campus-baseline` on 16 real cores over two machines, one run of each, alternately:

| Seed | Siblings | First runs of its three Connect Four jobs | Goodput |
|---|---|---|---|
| 1 | lent at once | 27.7 s | 0.376 |
| 1 | wait | 14.9 s | 0.385 |
| 2 | lent at once | 26.2 s | 0.368 |
| 2 | wait | 14.0 s | 0.399 |

To get the first rows, make `Share.isExhaustive` return true.

**We nearly took it out.** The simulator's game trees have no move ordering, so the eldest is no likelier to cut than the
others. There, in a full grid, waiting saved 5% of the work (1.65 against 1.73 times the sequential cost, three seeds)
and made the games 29% slower. A real solver tries its best move first, and that is where the gain is.

## Claimed cores

A simulated game of 65,536 leaves, beside six trees on 16 peers, seemed to cost 17% more in first runs than on 0.3.0. One seed's difference varies by a fifth of its cost, so 16 seeds were too few.
On 48 fresh ones it was 147.6 s against 139.0, or 6% with a standard error of 3%. No commit was singled out for that.

A trace of the loans showed a larger waste, in both releases. The root's younger siblings were lent while the grid was full. A researcher who is owed cores sends claims, a claim accepts a backup,
and speculative tasks count as backups. The thief got the shallowest, a third of the game, and took its parts for needed work.

| Five such games and two trees on 16 peers, 8 seeds: seconds for a game of 81 | First runs | Elapsed |
|---|---|---|
| the largest speculative task goes first | 147 | 93 |
| none is lent | 135 | 94 |
| **the smallest goes first** | 135 | 87 |
| and the smallest of the ordinary tasks | 137 | 98 |
| the smallest, and every sibling but the next is speculative | 125 | 102 |

Those trials applied to every thief. Alone on the grid, a game took 11.4 s with the smallest first, against 9.6. So only a claimed core gets the smallest, and an idle one still gets the largest.
With that, and with the other changes made meanwhile, the 48 seeds cost 135.9 s. The game took 111 s, against 113 before and 107 on 0.3.0.

## `first`

At first it got no such care, and the simulator showed only that it ran over three times its sequential work. Then we ran
the manual's own example, the first Mersenne prime above 3,300 bits, on 12 real peers. It takes 59 s in sequence, and on the
grid it **made no progress at all** after 96 tasks. Thieves take the shallowest task, which in a `first` of a million is the
rightmost: ten peers were each testing a number of hundreds of thousands of bits. The simulator's leaves are all alike, so
it could not show that.

| Option | Why not, or what it gave |
|---|---|
| Hold every input back until those before it are done | A binary `first` becomes sequential. Not built |
| Always lend the deepest task | Every loan is one leaf, and the search never widens. Not built |
| **The next three inputs are ordinary; others go to idle cores, nearest first, eight at a time** | below |

| Binary `first`, 50 ms leaves, simulated | Before: seconds, work over sequential | After |
|---|---|---|
| eight jobs on 16 peers, 4 seeds | 58, 5.6 | 27, 2.5 |
| one job on 16 peers, 12 seeds | 33, 4.8 | 34, 3.3 |
| one job on 100 peers, 8 seeds | 9.2, 5.6 | 13.3, 4.9 |

The work includes checks, so 2 is the floor. With 4 or 32 in place of eight the middle row took 36 and 37 s. The Mersenne
job now takes 37 s, on a machine that was busy with other work. The price is the last row: with cores to spare and leaves
alike, running everything at once is faster. A speculative task waits for a core that has been idle for 300 ms, and that
delay is what keeps the search narrow.
