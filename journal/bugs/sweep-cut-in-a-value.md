# Ctrl-C cut a sweep's last value short

**How it showed.** The output ended with `101638,1084627` for a value of 26 digits, which a reader took for a row.

**Found by** a model testing the clients, on real processes.

**Cause.** Buffers spilled in the middle of a row, and the process ended at once.

**Fix.** Only whole rows are written, and the process waits for a write that is under way.

**Test.** `SweepTest.aSignalLeavesNoRowCut`.

**Cost.** A row is held in memory once more.

**Still open.** A power cut or a full disk can still cut a write. That row lacks its last comma, and the same command mends it.
