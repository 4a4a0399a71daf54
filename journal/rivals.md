# Two holders of one task

**The problem.** On real processes, a liar that falsifies snapshots left two peers running the same rounds of one chain.
The simulator shows the same, and worse for a liar that poses as a lender.

A holder refused a hand-over until it had worked for a sixteenth of the task's age, and it took that age from a snapshot.
A false age made it refuse for days. The rule also let anyone with a lease have the task, once that time had passed.

## What changed

- The age that delays a hand-over comes from the lender alone. A snapshot's age only orders snapshots.
- A holder obeys its oldest living lender. One that hands over tells its thieves, so that its successor is next.
- A root has many lenders, so it keeps the rule of age. A holder of the root that does not answer its backup becomes a suspect.
- A peer's word on its own loans gives no hint and no age.
- An orphan rests until it is adopted, and so do its thieves.

One liar among 16 simulated peers, 800 rounds of eight 50 ms tasks, 16 seeds. With no liar that takes about 155 s.
Repeated work is surplus and abandoned runs over those that are needed. The faults are two pauses, two deaths and a move.

| The liar | Before: mean and worst seconds | Repeated | After | Repeated |
|---|---|---|---|---|
| falsifies snapshots | 218, 566 | 17% | 162, 202 | 2.2% |
| the same, with faults | 214, 387 | 20% | 172, 212 | 2.7% |
| poses as a lender | 267, 900 | 28% | 158, 188 | 0.4% |
| the same, with faults | 274, 889 | 32% | 167, 212 | 0.9% |

The changes were measured together, and only some of them alone. Searches gained little: over 8 seeds with faults and
false snapshots, `check_cost` went from 0.114 to 0.101 for a game and from 0.050 to 0.055 for one solution, on a first
version of the changes.

## What failed

| Attempt | What happened |
|---|---|
| Keepers leave the root to a suspect, since they back it up anyway | Worse than before: 413 s against 241 with a false lender (8 seeds). Each theft stalled the job for its whole age |
| No suspicion of silent holders | 204 s against 170 (24 seeds) |
| A later keeper takes an earlier one's word that a suspect has the root | 161 to 177 s against 158 to 167 with a false lender, and little gain with false snapshots |
| A reader also asks each snapshot's writer to hand over | 1.6% repeated against 1.8%, in 40 runs made to need it. Not worth a message |

## Left open

When a suspect really does get the root, keepers take it from each other for a while. That is the worst seed above, with
25% repeated.

Names of suspects need no proof, and a liar can name everyone. Among 16 peers that makes a tree of 54 s take 76, a game of 21 s
take 64, and the chain 526. Before these changes they took 119, 74 and over 600. A cap on names would also keep the liar's own out.

## Counting rework on real processes

The lab counted every second hosting as rework, and the hour's soak had 5.5%. That took in `ConnectFour`, which reaches a
position by several paths, and it missed cancelled runs. The lab now [sorts repeats by cause](../docs/lab.md#the-report).
That soak's records were not sorted again.

Five minutes of `campus` on nine real peers and eight cores, with false snapshots and nine faults, had 2.2%: 1.9% from peers
that were killed or paused, 0.2% from the liar, and 0.1% unexplained. Its peers died over 30 times as often as usual.
