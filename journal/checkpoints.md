# Checkpoints of chains

**The problem.** A ledger names payloads and does not hold them. A tree that loses a value makes it again from its parts. A chain of tail calls or rounds needs each state to make the next, so it [unwound to its start](bugs/lost-state-unwinds-a-chain.md) when the two peers that had run it went.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Homes fetch every payload that a ledger names | It would send each value of a large tree to three more peers, to save work that is cheap to do again |
| A ledger is deposited only once its homes have the bytes | With a large state all of it would be late, the notes of who holds which loan too. And one crash at f = 1, which the checker's copy covers, would cost a whole interval |
| Ask for all the links' states at once, and copy nothing | It ends the slow unwinding, but the work is still lost |
| A reader tells the homes which states are lost | Anyone could then void another's ledger. A home that checks for itself needs a fetch for each claim |
| **A second row at two homes, replaced only once its bytes have come** | Chosen |

A checkpoint belongs to the chain's first task, and not to the loan that it runs under. That task has the same ID for every holder, so each row of a sweep has its own, wherever it runs.
It is an ordinary row of facts, and is found by an ordinary lookup. The only new rule for a reader is that a checkpoint's facts count although it has struck their states out, since the earlier links only lead to the last.

## How often

A check already moves a state about once a step, but only at f ≥ 1, and a volunteer's 5,000 MB a day are 58 KB a second. So a home is sent about 100 KB for each second of the chain's time.
By that alone, a state of 250 MB would be copied every 40 minutes, so the gap is also at most an eighth of the chain's age. Both figures are judgements, and were not tuned.

## Results

`LostStatesTest`, simulated: 120 steps of a second with a state of 80 KB, on two of ten peers, which are lost at 70%.

| Case | Run again | The rest took |
|---|---|---|
| Both crash: one to three chains, or rounds, at f = 0 or 1 | 4 to 10 s | 33 to 62 s |
| Both shut down, and no earlier checkpoint has arrived | 4 s | 52 s |
| A blackout that empties every cache | 172 to 176 s, which is both runs of the 84 steps | 150 s |

With no checkpoints, one chain, two chains and rounds ran 66 to 188 s again. Three chains ran only 10 s again, since two of them have ended by then, so that case shows nothing.

## What went wrong on the way

At first a late graph was taken at once if it was further. With no copy left, each new holder then jumped to the dead end that the old ledgers still show: 17 failed fetches, and 172 s for the rest.
A late link is now taken only once its state has come, which left 10. Those are paid by holders that have no work of their own yet, or that reach an old holder's links. Each costs a failed fetch.
The strikes are each holder's own. Passing them on would let one liar strike out the graphs of a whole subtree.

That is not always free. In one run of 16 in which the homes' checkpoint was 26 links behind the dead end, a later holder met the dead links a third time, and 76 s ran again in place of 50 to 56. That holder had just taken the chain over, and so had none of its states. It struck them all out, though the last holder still had the latest good one.
If the lost state's voters have gone, the strikes now stop at a link with a live voter. The two worst of 17 seeds went from 76 and 62 s to 66 and 50 s.
