# A long step outlives a short pause

**Problem.** A volunteer's peer pauses after 3 s of other use, and gave all its loans back at once. A pause of 10 s so threw away 83 s of a task of 123 s.
A cancelled step of over 35 s was kept for 20 s in case its task came back, but the lender nearly always gave it to another peer.

| Option | Why not, or why |
|---|---|
| Lend the task again to the peer that had it | The lender would have to guess how long the pause lasts, and the holder knows better what is at stake |
| Delay the whole hand-back while any step is long | Other jobs' joins on that peer would wait too. Not built |
| **Keep only the long steps and checks, for half the time that each has run** | Chosen. A pause that lasts costs at most half as much again as before. It uses the hand-over's way of leaving a running step behind |

A peer that sleeps or shuts down still gives everything back at once.

In the simulator, every peer paused at once, in a job whose tasks take 120 s. Seconds to the end, on one seed:

| Peers, tasks | Pause | Before | Now, at most | With no pause |
|---|---|---|---|---|
| 2, 1 | 2 s, after 10 s | 134 | 130 | 122 |
| 8, 1 | 10 s, after 83 s | 217 | 139 | 123 |
| 8, 1 | 30 s, after 83 s | 237 | 159 | 123 |
| 8, 4 | 10 s, after 83 s | 335 | 256 | 240 |

The figures for now are the limits of `ShortPausesTest`, which failed in these four cases before.

**The second row passed by its seed.** On 3 of 12 seeds it took 171 s. After the pause the root went to a peer that ran the leaf itself, and so adopted none of the other runs. Those rested, and the winner's check had 37 s to go.
An orphan's step of over 35 s now goes on, and 16 of 16 seeds take 132 s.
