# Branch and bound: scout for the best leaf

**The problem.** `Tsp 39 2` on 16 cores at f = 1 was 2.9 times as fast as its plain solver. The budget, on 8 peers of a busy machine:

| Part | Measured | Verdict |
|---|---|---|
| A node's cost | `quarry run` 94 s, the plain solver 87 s. 88% of the samples are the example's spanning tree | no loss |
| Extra nodes | hosts visit 288 million, one thread 169 million, and a walk that knows the best tour 142 million | **the largest** |
| The check | 142 million nodes or so, after the search | needed, at f = 1 |
| Idle time | the last 4 or 5 s of the check ran at a third of the rate, with host steps among them. Most likely backups took over parts that had waited long for their checks | the second |
| The peers | 11% of all CPU time | left |

One thread finds the best tour after 41 million nodes. On a grid, thieves take the shallowest parts, so the leftmost worker gets there no sooner, and all others walk with a poor bound until then.

## The options

| Option | Verdict |
|---|---|
| Lend the deepest parts first | Not built. It gives one thread's order, and that is often poor: `Tsp 36 1` finds its best tour after 43 of 54 million nodes, and its proof has 15 million |
| A beam search as a task of the graph | Rejected on paper. The join would wait for it, and nothing tells it when to stop: on `Tsp 39 2` four widths in a row find nothing |
| A beam in each step, within its part | Rejected on paper. A step affords a width of some tens |
| **One worker makes ever wider beams between its steps** | Chosen. Its leaves are leads, so the protocol is unchanged |

A model of the beam, with the first width that finds the best tour, and the thousands of nodes at that width:

| `Tsp` | 36 1 | 37 2 | 38 3 | 38 4 | 39 2 |
|---|---|---|---|---|---|
| Width | 256 | 256 | 16 | 256 | 4,096 |
| Nodes | 139 | 153 | 10 | 162 | 2,331 |

On `Tsp 38 5` one thread had a tour of 5,600 after 449 million nodes, and the beam one of 5,416 after 9 million. So a grid may now visit far fewer nodes than `quarry run`, which does not scout. Such a gain is the method's, and not the grid's.

## Each change by itself

`Tsp 39 2` on 8 peers, single runs at a load of 30 to 70 on 32 cores. Trust the nodes more than the seconds.

| | Hosts' nodes, millions | Seconds |
|---|---|---|
| Before | 288 | 66 |
| A scout with 3 s and then a ninth of its worker | 199 to 222 | 33 to 46 |
| A scout with a turn in each step | about 190 | 37 |
| That, with parts checked as they end | about 180 | 31 |

The first scout slowed down just before the width that finds the best tour. A turn in each step let the scout's time double with each step of a short search, so it now gets twice the time that its worker has walked.
Checks at the end pay only when the best leaf comes late, which the scout makes rare. A search whose bounds mislead a beam, and whose best leaf comes last, now pays for checks under the poor bound: at most as much again as its hosts.

## The result

Seconds on 16 one-slot peers at f = 1, on 16 cores of an otherwise quiet AMD EPYC, by `benchmarks/jobs`, with old and new in turn.

| Job | Plain | Before | After | Hosts' nodes, millions |
|---|---|---|---|---|
| `Tsp 39 2`, tuned on | 95 | 26.6, 33.7, 33.2 | 19.4, 22.7, 19.1 | 309 to 368, then 202 to 224 |
| `Tsp 39 9`, one run | 276 of CPU time, on a busy machine | 50.2 | **59.1** | 581, then 622 |

**`Tsp 39 2` is 4.2 to 5.0 times as fast as its plain solver, and misses the target of 6.** Hosts still visit 1.4 to 1.6 times the proof's nodes, and checkers now repeat that. The scout needs some 3 million nodes for the best tour,
which takes it seconds, and 16 workers walk meanwhile. The floor is two walks of the proof, or about 10 s. Scouts of several widths on several workers would be the next thing to try.

**`Tsp 39 9` got slower.** The scout saved no nodes there, and in the model no beam up to 16,384 finds its best tour. Its checks took 91% of the hosts' time, against 82% at the end, and a node took 0.68 us against 0.56.
That last difference may be the machine's, since its cores waited longer for their host in that run. It was not repeated.
