# A full member list at 30,000 peers

**Problem.** Every peer hears of every change, about one a second at 5% churn an hour, and an idle peer may use 5 KB/s for
all its protocols. The simulator must also hold 30,000 lists of 30,000 entries.

All figures are simulated by `AtScale` in the simulator's tests, and count bytes in and out, with 80 a message for framing.

## Bytes

An entry is mostly credentials, and a verdict carries three more. Flooding entries on six links was ruled out by
arithmetic. So links carry notices, and a peer pulls each entry once.

| 30,000 peers, bytes a second | Whole entries (13e2eaa) | **Without credentials** (be4671b) |
|---|---|---|
| no changes, median | 648 | 648 |
| 5% churn an hour, median | 2,329 | 1,624 |
| the same, p99 | 4,940 | 3,273 |
| a campus drops out, median over 120 s | 67,015 | 19,250 |

Lists store whole entries, and only the transfer is short. Storing witnesses by reference would fail for a newcomer, who
meets a verdict before its witnesses. A peer that cannot make an entry whole asks again for all of it.

**A wrong guess.** Peers first compared lists whenever a neighbour's digest differed and the last comparison was old. But
news on its way makes digests differ: one crash among 1,200 peers set off 1,199 comparisons. Waiting until one link's
digest has differed for a while made that 7.

**The price of slow beats.** News rides on the two-second beat, so a silent death takes [many seconds](release-0.1.0-figures.md#scale) to reach every list.
Loans and keepers have their own timeouts and do not wait for it.

## Memory

Lists are immutable tries. Peers in one process share entries, and find equal subtrees in a cache by digest.

| 3,000 peers, heap after a campus has gone and returned | |
|---|---|
| shared entries only (`FIRST_SHARED_DEPTH` set past the trie's depth) | 117 MB |
| **shared entries and subtrees** | 39 MB |

With both, 30,000 peers take 190 MB when quiet, 274 MB after churn, and 370 MB after a campus has gone and returned.

Two verdicts on one death have one digest, so a shared subtree may name other witnesses than the peer itself had. That
changes message sizes a little, and never who is alive.

Time is the simulator's limit, not memory: each peer applies each change. 2,500 deaths among 30,000 took about five
minutes of one busy machine's core. A run in which 10,000 of 30,000 sleep and wake was stopped after 22 minutes, still in
its first phase. On [eight threads](parallel-simulation.md) it takes 12 to 19 minutes and 6.7 GB.

## Joining

A newcomer copies the list through the same comparison that repairs it, 64 entries a round when this was measured and
256 now, and verifies all three signatures of each.
With Ed25519 under C1 (`ListCost`), 30,000 entries took 7.5 s of CPU, at most 39 ms at a time, and
then 31 MB of heap. That was cheap enough that verifying lazily, with its unverified entries in every query, was not built.
A restart copied its 10 MB again, until the list was [kept on disk](working-without-the-list.md#the-list-on-disk).

## Who sends a newcomer's copy

The median idle peer used 1.7 KB/s, but the busiest 93 KB/s over two minutes, against a target of 5. It was a newcomer's guide,
which sent all 10.7 MB. Slowing that copy to the target would take over half an hour. So a newcomer now asks about 235 peers
for a portion each, and learns whom to ask next from the portions before. The comparison with the guide still follows, so a
peer that sends half, nothing or forgeries costs only a retry.

| 30,000 peers | From the guide | **In portions** |
|---|---|---|
| Sent by any one peer | 10.7 MB | about 45 KB |
| The newcomer has the list after | 5.6 s | 1.5 s |
| 5% churn an hour, bytes a second: median, p99 | 1,670, 3,362 | 1,839, 2,885 |
| The same, the busiest peer's messages in a second | 126 | 366 |

The price is some 240 handshakes for each newcomer, who is also that busiest peer. The p99 fell for another reason: by chance
some peers had ten random links, at about 300 bytes a second each, and a peer now accepts four.
