# Ledgers: keeping finished work

## The problem

Homes held whole snapshots in memory. Resent snapshots were 59% of a tree's bytes. A restart of every peer sent a job back to its root, and one junk
byte at a home voided the good snapshots beside it.

## What was chosen

A holder keeps a *ledger* at its task's homes: certified facts, cuts, and who holds what.

| Question | Options | Chosen, and why |
|---|---|---|
| What is sent | whole snapshots; changes | Changes. A tree's bytes fell to 15% |
| Whose | one merged record; one for each writer | One for each writer, so nobody can void another's. Facts verify alone |
| Notes of who holds a task | believe any home; two homes; the holder | The holder's own word, or two homes'. One home's note only sends the reader to that task's homes |
| The root's ledger | at the keepers; at homes | At six homes. Keepers stay out of the work's traffic, and there is one mechanism |
| Free cuts | rerun and hope; record them | Recorded. Another cut gives other children, and no fact below would be found. A loan carries the cuts above it, for an orphan's note |
| `--resume` | copy facts to the new job; share task IDs | Shared IDs. Their scope is the job's lineage and f, so a job cannot inherit weaker certificates |

## What failed

Each of these lost work older than 15 s in simulated power cuts, or worse.

- Clearing a task's ledgers when its outcome came, while that outcome was on no disk: 9 runs of 64. They now stay on the disk for 10 s more.
- A fact can reach a disk before its payload does. The task was then run again with no look at its homes, where its parts were. It now reads them.
- A home was taken for a source of payloads, which it never has. On a real grid with no faults, a chain with data stalled for seconds on bytes that two peers held.
  The writer and the fact's voters are asked instead.
- **A job that never ended.** If the only copies of the root's value were destroyed, the keepers lent the root again, and the next holder found the same
  certified outcome at a home. A loan now names the payloads that nobody served. The test had two seeds, and this showed in the third.
  Such a job runs again from its root, since the parts' ledgers have gone by then.

## Two holes that other seeds showed

- **A cancel lost whole subtrees.** A finished task's homes keep its outcome for 10 s, until its lender has deposited it, and a cancel came in between. Resuming
  `BULKY` redid work older than 15 s in 2 seeds of 16. A holder now leaves a last ledger when it is released, also if it has folded its parts into an outcome: 1 seed of 32, at 15.1 s.
- **A lost value was made again from its leaves,** since its ending had cleared its parts. The ledgers of a task with a large value now stay. Over 12 seeds
  the worst repeated work fell from 50% to 13%.

A third showed on a spine. Two links that were each under 2 s old died together, so neither had a ledger, and the orphan's note lay at homes that nobody read: 28% of the job ran
again. What a task with no ledger lends is now read first. One of 16 such runs still repeated 19%, and was not traced.
