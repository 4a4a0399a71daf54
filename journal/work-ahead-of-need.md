# Work ahead of need

**The problem.** A model tester showed four ways in which work that one thread never does could fail a right job, or hold it up: a branch that would be pruned, a round's later call, a merged run, and a team's errand.
Each had its own bound or none. A fifth was known: a probe with a cold table. What goes wrong is always one visit or call that loops, or fills the heap.

## The options

| Option | Verdict |
|---|---|
| A small fixed limit on every visit, in `quarry run` too | Rejected on paper. It refuses a search that solves a linear program at each node |
| Catch the lack of memory in the worker | Rejected. A worker whose state may be spoilt ends |
| After a death, leave out only the scout and the look at later branches | Not enough. The lent parts start with a poor leaf, and die at the same node. Loops kill nobody, so they would still cost minutes |
| Learn the position from the dying worker, and certify that it kills | Rejected. It needs a new kind of fact, and six minutes for each position |
| **An allowance for visits ahead of need, and a wary second try** | Built |

Fuel bounds memory, since a unit pays for two bytes. So the allowance of 2^28 catches loops and nearly all hunger without a death. The wary try is for the rest: small heaps, the JDK's stack, and calls whose allowance is larger.
A peer sets it after any trouble with the step, also when checkers could not repeat it, since a cold checker may die where a warm host does not.

**Branch and bound** had no notion of which work is needed. The leftmost unfinished part knows a leaf at least as good as one thread's, so it visits no more than that thread, and needs no limit. Every other part may put its rest off.
The task that waits for all parts then starts those stretches again with the best leaf, which prunes most of them at once. A checker takes the host's word for putting off, so a liar costs one more round.

A fixed allowance would have made a search with heavy nodes sequential. So needed visits raise it, to between four and eight times the heaviest. Visits ahead do not, or a needless tree of ever dearer nodes could ramp it up.

**Proofs** do not take a host's word. A proof has up to 64 parts, so with 2% of liars most teams would lose theirs. A heavy leaf counts as too long, which a checker confirms.

**Probes** could already give up, and be asked again with failing positions as wins and as losses. Counting heavy positions as failing there gave the cure almost for free.
The first idea was to trace to the heavy position and raise the allowance. But a trace may end at a position that throws though a heavy one decides the answer, so the probes are simply repeated in full. A search that really fails asks its last question twice.

## What it costs

Seconds for the whole command, 0.6.0 and this change in turn, on a machine with a load of 50 to 120. They include the copy for each call, the scopes of prints and the digest of a level. Only the last row of `quarry run` has nodes that are copied.

| Job | 0.6.0 | Now |
|---|---|---|
| `quarry run`, `Score 6 6 -` | 24.3, 29.8, 24.4 | 29.4, 27.2, 23.2 |
| `quarry run`, `Tsp 32 2` | 10.5, 5.8, 6.8 | 10.4, 7.8, 8.1 |
| `quarry run`, `Perft 13` | 5.3, 3.8, 2.8 | 5.9, 3.2, 3.2 |
| `quarry run`, 13 queens with an array in each node | 3.5, 2.0, 2.0 | 3.2, 2.2, 2.5 |
| four peers, `Score 6 6 -` | 25.3, 23.3, 19.1 | 50.0, 18.0, 16.4 |
| four peers, `Tsp 34 2` | 13.1, 7.5, 6.9 | 15.3, 7.4, 7.7 |
| four peers, `Perft 14` | 9.6, 9.4, 7.7 | 11.5, 10.5, 8.2 |

The run of 50 s was not traced. A game with any visit of over 50 ms now loses its team, and takes two or three times the work.
