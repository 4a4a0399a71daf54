# Goodput while a campus is cut off

**The problem.** In `lab sim fleet` the largest campus, with a third of the cores, is cut off for two minutes. Goodput then fell from 0.48 to between 0.30 and 0.36, at 300 to 10,000 peers.
The aim was 0.40. The cores were busy, so they ran the same steps twice.

**The result.** Goodput in the cut is as it was. What the small side finishes is now kept when the cut heals.

## Where the extra runs were

A trace gave each run of each leaf its side and time. These are core seconds in the cut, at 200 peers with five minutes of load, on seed 1. The grid offers about 50,000.

| The extra run is on | Of a leaf that first ran | Core seconds |
|---|---|---|
| the small side | before the cut | 4,600 |
| the small side | on the large side | 3,000 |
| the large side | on the small side | 2,400 |
| the large side | before the cut | 1,500 |

The first guess was that both sides go through the same subtrees in the same order. That is about half of it.

- The small side often reaches no home of a lost task, and starts it afresh.
- Of a job in rounds, it finishes next to nothing first. It is soon a round behind.
- **All that it had done was thrown away at the healing.** That was [a bug](bugs/a-replaced-keeper-calls-off-its-side.md). So the goodput in a cut had counted work that was never used, and no other order could have gained anything.

## Uniting the trees

The keeper that has lost its seat now gives its ticket to two of the others, whose holder takes the small side's over.
That alone gained nothing: on seed 1 the extra work after the healing went from 2,830 core seconds to 3,110. Two trees of loans were merged only where both had lent the same task, which is rare.

So for 30 s after such a meeting, a holder also takes over the holders of any task that is open in one tree and lent in the other. Both ledgers then lie in one store, and the same happens further down.

100 peers, `--duration 3m --cut-at 45s --without bell,liars,inputs`, before and after:

| Seed | Extra and abandoned core seconds after the healing | Goodput 30 to 45 s after it | Mean end of the eight first jobs, from the cut | Drain |
|---|---|---|---|---|
| 1 | 2,830, 1,460 | 0.448, 0.472 | 243 s, 241 s | 140 s, 150 s |
| 2 | 2,160, 1,340 | 0.445, 0.474 | 236 s, 237 s | 149 s, 164 s |
| 3 | 2,940, 2,530 | 0.429, 0.472 | 247 s, 244 s | 145 s, 149 s |
| 4 | 3,550, 1,540 | 0.455, 0.478 | 233 s, 221 s | 137 s, 126 s |

That saves about 6 s of the whole grid's time, and jobs end 4 s sooner on average. The drain was longer on three seeds of four, which was not traced. The last jobs there are in rounds, which gain nothing.
The first 15 s are no better, since the small side works on until it is taken over or rests. Larger grids were not measured.

A lone job on 30 peers, of which 12 are cut off for a minute, ended 4 to 9 s sooner, of 567, on five runs of six. One ended 1 s later.

Still lost: a finished task that the surviving graph does not name, since the two sides cut its parent differently. And a split so short that the keeper stays seated is united only if that keeper has found half of the others gone, and starts the merge itself.

## Other orders, which were taken out

The commit "Try other orders on the small side of a split" has them. A peer takes itself to be on the small side once its list has halved, which takes about 22 s.
Goodput from 10 s into the cut, at 100 peers with ten minutes of load:

| The small side | Seed 1 | Seed 2 |
|---|---|---|
| as it is | 0.398 | 0.369 |
| starts with a graph's shallowest task, and with the middle of a wide one | 0.407 | |
| the same, and sets aside for 130 s any lost task whose ledger it cannot find | 0.422 | 0.401 |

Plain right to left did nothing for wide joins, since the large side's thieves take those from the right.

Neither is safe as it stands. The order needs the rule for passed-over tasks switched off, which is what finds a failure to the left of an endless task.
Setting tasks aside stalls a job after any true loss of half the grid. Such a task should instead go only to idle cores, and so should all below it.
With a gain of 0.03, a grid of 5,000 would still be under 0.40. It would also need the small side to leave jobs in rounds alone, and to find its own orphans without homes.
