# A job's keepers were not replaced on starved cores (open)

**How it showed.** In `attrition` of the default line (seed 17516, at 4f6a402b), one job at f = 2 stayed stranded. It gave its right value as not final from 1,070 s on. It had eleven keepers among twelve peers, and a quorum of seven.

| Seconds | What happened |
|---|---|
| 949.8 to 960.8 | The job was submitted and saved |
| 957.6 | Two peers were destroyed. Their members' new peers started at 964 |
| 976.5 | Two more were destroyed. New ones started at 987 and 989 |
| 1,001.5 | Two more were destroyed. New ones started at 1,011 |
| 1,043.7 | Exactly the six peers that had outlived all that logged `keepers_ends_overdue` for the job. The first new peer did so 22 s later, as one that copies a stranded outcome would |

**So six keepers were left, and five seats were lost.** Its status later showed one vacant seat, so at least one hand-over had been decided. But the logs show none of the four new peers in a seat, though each pair had been up for about 13 s before the next loss.

**That is outside the promise,** which covers two losses [before the lost peers are replaced](../../docs/guarantees.md#a-saved-job-reaches-a-result). With five of eleven gone, the value is promised as not final, and it came so.
But the promise also says that replacing takes seconds, and here it did not. The audit counts on that, so its verdict stands.

**The likely cause** is that more peers were starved than were destroyed. The eight cores were 100% busy, and also ran builds and tests.
From 980 to 1,007 s, six submissions got "busy" because only six or seven members answered in time, while ten to twelve peers were running. A successor needs nine receipts.
With fewer, it waits until the same keepers have been away for 15 s, and `Reconfiguration.tick` starts that count again whenever that set changes. A keeper that comes and goes can so put a hand-over off.

**What is not shown.** Peers do not log hand-overs, and the databases were deleted, so nothing says which receipts or votes were missing. A job at f = 2 that was saved 11 s earlier outlived the same losses.
The simulator replayed those times on d0879ac7, with twelve peers that were replaced by their own members. All 16 runs ended finally:

| Eight seeds each | From a pair's start to the last keeper's hand-over |
|---|---|
| No other fault | at most 1 s |
| Each peer also pauses for 3 s, about every 13 s | at most 11 s |

So no fault of logic was found, and a fault that needs real links is not ruled out.

**Proposed.** First log why a hand-over has waited 10 s: the lost seats, the heirs, and the missing receipts or votes. Then run `attrition` on starved cores.
If the count's restarts are the cause, count the 15 s for each seat, as `KeeperFailureDetector.awayTicks` already does. That trades spare receipts for speed, so it needs a review of its own.
