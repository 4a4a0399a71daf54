# Keeping a partition from killing the grid

**Problem.** With signed verdicts and "the verdict wins", lists merge in any order. But a campus that is cut off buries
everyone else, with true signatures of three owners. When it returns, those verdicts win everywhere.

Two rules guard against that. *Doubt:* a peer that reaches few others accuses nobody for a time that grows with the grid.
*Confirmation:* a verdict found by comparing lists counts only if the peer is silent here too, and is otherwise handed
to that peer to refute.

**Measure.** A converged simulated grid is split and healed. "Wrongly dead" counts peers of the side that stayed (the
larger one, or one half) that any of 100 watchers on that same side listed as dead after the heal, looking every 50 ms.
Doubt was switched off by setting its patience to 0, and confirmation by removing its branch in `Gossip.accept`.

| Peers, cut off, for | Rules | Verdicts by the cut side | Wrongly dead | Refutations on the other side | Merged after | Median bytes a peer |
|---|---|---|---|---|---|---|
| 1,200, 100, 60 s | **both** | 0 | 0 | 0 | 5.9 s | 69 KB |
| | no doubt | 1,151 | 2 | 1,082 | 3.6 s | 833 KB |
| 1,200, 100, 600 s (doubt ends at 120 s) | **both** | 1,106 | 0 | 1,100 | 3.7 s | 851 KB |
| | no confirmation | 1,108 | 1,083 | 1,100 | 26.2 s | 1,095 KB |
| 200, 100, 90 s | **both** | 111 | 0 | 100 | 1.8 s | 183 KB |
| | no confirmation | 112 | 100 | 100 | 5.0 s | 269 KB |

Doubt prevents the storm, and confirmation prevents the deaths once doubt has run out. Doubt must run out, or the
survivors of a real loss would never get a true list. The price is that a cut-off campus keeps a stale list meanwhile,
and that a longer outage still makes every peer announce itself again.

**What failed.** Doubt was first a moving average of failed contacts alone (b7b1ed8). It rose too slowly: a few peers of
the campus passed verdicts before they doubted, and 11 of 1,100 outsiders had to refute. Counting the links that are late
at each beat brought that to 0.

**What confirmation cost.** Five minutes after 10,000 of 30,000 fell asleep at once, 13 lists were still wrong. Those peers had
missed hundreds of verdicts, and confirmed only 64 a minute. Verdicts from the far side of a partition fail their pings at
once, so 32 in a row that prove true mean a real loss. The peer then copies a neighbour's list like a newcomer. All 20,000
lists are now right after 107 s.

**Considered, not built.** "The longer list wins" at a merge needs no pings. But a peer that slept through the evening has
the longer list and the wrong one, and a liar can claim any length.

**Still open.** Three owners who plot can bury a healthy peer until its refutation has spread, and can do it again. A
grace period at every peer would stop that, at the cost of a slower verdict on every real death.
