# How joins outlive their hosts

**The problem.** A host holds joins and the results that have come in for them. When it dies, its thieves' results have
nowhere to go, and what it had collected is gone.

## Options

All three run on the production classes. The two simpler ones are made by withholding deposits
(`quarry.sim.scenarios.RecoveryScheme`). `quarry lab sim recoveries`: 100 simulated peers, f = 1, seed 1. Each figure is rework,
the extra CPU time over the same run with no deaths.

| Deaths | Abort and redo (after Cilk-NOW) | Orphans' results only (after Satin) | Homes |
|---|---|---|---|
| Holder of a 10,000-wide join and its lender, at 90% | 92% | 44% | 0.2% |
| Five pairs of hosts on a spine of depth 10 | 132% | 104% | 0.3% |
| The same at depth 40 | 123% | 30% | 0.14% |

Saving orphans is not enough, because most finished work has already been delivered to the host that dies. So each host
stores its frontier at three homes. That is one seed; over seeds 1 to 12, homes stayed under 0.9%.

We considered lending a dead thief's task to a new thief, who would read the homes. The lender reads them itself and
grafts the frontier into its own tree, because in a full grid no thief may come before the orphans give up. The price is
that lenders near the root collect their dead thieves' loans.

## What failed

The first version gave right answers at once, and its average rework looked fine. The tail did not: a few seeds in twenty
ran 25% to 75% of the job twice. Each time two live hosts held the same open task. We found the causes by listing, four
times a simulated second, every task that was open on two peers, and reading the messages about the first.

| Cause | Seen as | Fix |
|---|---|---|
| A paused keeper still offered the root after another keeper had lent it | 26% to 38% when half the grid paused | a keeper with an untaken root adopts the other's loan |
| One peer was both a home and the old holder, and its empty answer as a home ended the wait | 51% | answers say which role they come from |
| An earlier host's snapshot overrode a later one's | stale loans adopted | snapshots carry the task's age; holders come from the newest |
| A late answer for one task consumed the entry of another that was still being read | 24% to 34% | leave such tasks alone |
| A host died before its first snapshot, so its homes held only orphans' notes, and the task was lent on without them | 38% to 75% | the task runs where the notes are, and loans carry unplaced notes |
| After a partition, or a backup of a slow first step, two holders never met | three holders of one root on real processes | a lender with two spawned loans has the newer take over the older |

After these, 40 seeds of the pause test stayed under 2%, and 30 seeds of paired deaths under 3%.

**Wrong guesses.** We took snapshots to be a few kilobytes. They reached 300 KB, sent to three homes every second, and
with 2 ms leaves they filled uplinks until leases ran out. Snapshots are now paced by size, and go sooner only when they
would save that much work. We also had a thief leave a note on every broken link, which looped when the dead lender was
itself a home.

**Still open.** Both sides of a partition run every job whose keepers they have, which is safe and wasteful: 2.8 runs a
step in `partition`. Where a task is open in one tree and lent in another, the two are merged only [after a split](splits.md).
