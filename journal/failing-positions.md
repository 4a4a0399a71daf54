# Games in which many positions fail

**The problem.** In [a trial](trial-of-python-programs-and-games.md), two games in which many positions throw did not end in 100 s. Two plain alpha-beta searches found in seconds that they must fail.

**The cause.** A probe had three answers: true, false and a failure. A move that fails does not refute, so the probe went on to all other moves, and asked each for all three answers again.
Where most lines meet a failure, nothing is pruned. The probe also built a whole failure, with its task, for each such position.

## The options

| Option | Verdict |
|---|---|
| After a failure, ask the later moves only whether they refute | Rejected on paper. An endless move outweighs a failure, since it may be a draw, and ruling that out takes the whole walk. The tasks of a cut would also have to wait for each other |
| Always search twice, with failures as wins and as losses | Rejected on paper. With private tables, every game would pay for a second probe |
| **Give up after 64 failures, and then search twice** | Built. A game with no failure pays nothing |

Whether a probe gives up depends on its worker's table, so the failure that the job reports must not. `Trace` finds it afterwards, with one biased probe for each move that it tries.
A probe's own failure is now one constant, so the table holds it like a truth.

## The result

`Minefield` is a tree of 12 plies with six moves a position, whose last three plies may throw. Single runs on one thread of a busy machine, with the start of the JVM left out:

| Positions that throw | Before | After |
|---|---|---|
| one in 4 | stopped after 40 s | 1.7 s |
| one in 15 | stopped after 40 s | 1.5 s |
| one in 200 | stopped after 40 s | 2.3 s |

The trial's own two games were not kept. No team searches a biased probe.

**What failed.** The first trace always took the leftmost move. In a game with cycles it went round one for 1,000 plies, and took over 2,000 steps. From ply 64 on it now starts at a move that follows from the ply.

## A proof that runs out of memory

A proof's leaves include positions that one thread never visits. If one of them kills every worker, its task gets a failure after six minutes, and no attempt may catch that. So the job failed where `quarry run` did not.
The conference after a proof now runs whatever became of it, and goes on alone after a failure. The test puts that failure in place of a step. No real process was run out of memory.

A narrower case is left. A probe with a cold table may visit a position that one thread's table spares it. Mending that needs a way to find the position that killed a worker.

A game of seven positions shows it. The root's moves are P and a leaf worth 2, P's are Q and a leaf worth 0, and Q's are a leaf worth 1 and a position that fills the heap.
`quarry run` gives 2, since its first probe has bounded P. With a bound at the root that makes it begin at the second probe, as a cold worker does, it runs out of memory. This was not run on a grid.

An ordinary task's last try runs without its subtree, so `any` can pass over the one task that is to blame. A probe's last try ignores that cut. Having it spawn its moves was rejected on paper.
No table can remember a position that kills its worker, so each line to it would cost a dead worker at every ply. A game with a cycle, or with many such positions, would then never end, where it now fails after six minutes.
A cap on those tries would bound that, and leave the case open. The whole cure is to learn the position from the dying worker, certify that it kills, and let later probes take it as one that throws.
