# A chain whose state was lost unwound to its start, up to four times

**Who found it.** Two model testers, on real processes.

**How it showed.** A simulation in 50 segments, with a state of 16 KB, lost the two peers that had run it, by a crash, a shutdown or `leave`. It went back a segment every 2.5 s to nearly 0%, jumped forward to the dead end, and unwound again. The rest took longer than the whole job.
At f = 0, one crash set a chain with 80 KB of state back to its last hand-over.

**Cause.** A state of over 4 KB is a payload. Ledgers only named it, and it lay in the caches of the peers that had run or checked its step. `Recovery.lacks` undid one link for each failed fetch, and each reading of the homes brought the dead links back.

**Fix.** Homes keep [checkpoints](../checkpoints.md), and a peer that goes sends a last one. One failed fetch strikes out all the states that are not here, and the chain goes on from a checkpoint.

**Tests.** `LostStatesTest`: chains at the root and side by side, and rounds, at f = 0 and 1, after crashes and shutdowns, and with no copy left.
