# Two peers each waited for the other to do one task

**How it showed.** Seen in a trace of a deep recursion. A recursion of 3,000 on four simulated peers did it on each of twelve seeds.

**Found by** a developer (a model), in a trace of a deep recursion.

**Cause.** While a parent has two holders, both lend its child. When that loan was late, each gave the backup to the other, who only waited for the same holder. Those backups did nothing, and started the deadline again.

**Fix.** A peer gives back a loan from the peer to which it has lent that task.

**Test.** `RingTest`.

**Cost.** The backup now goes to a peer that does the work again. A ring of three still waits for its next backup.

**What failed.** A longer ring showed in 1 of 20 such jobs on 8 and 12 simulated peers. Giving back every loan of a task that the peer has itself lent removed it, and made the jobs 1% slower.
It was dropped, for a reason found by reading: each refused backup starts a deadline again, so two lenders of one stalled holder could refuse each other until the backstop. In a ring, every deadline runs on.
