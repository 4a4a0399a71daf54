# One member could change a certified result through the table of shared tasks

**How it showed.** At f = 1, one member asked peers to check shared tasks whose bytes it had labelled, or at depth 0. The grid then certified 175 for 217, or failed a good job and shunned an honest member.

**Found by** a review of release 0.2.0.

**Cause.** The worker's table was keyed by the decoded record, and kept the asker's label in the value. Depth 0 gave a task the root's leave to change static fields, and what it did then was kept too.

**Fix.** The table keeps only what follows from its key. A shared task always runs at one depth, wherever it is called, so no label or failure shows its caller. A task at depth 0 neither reads nor fills the table.

**Test.** `PoisonedTableTest`, and `PoisonedGridTest` on real processes.

**Cost.** Task bytes change, which is part of runtime 25003.
