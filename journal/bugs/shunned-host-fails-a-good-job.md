# A shunned host failed a good job as unrepeatable

**How it showed.** With two of 12 machines that share a bug, a good job failed as `unrepeatable` in 8 seeds of 60.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** A dispute may end with fewer votes than a panel once nobody is left to ask. A shunned host asks nobody, and took that for nobody being left. Two votes against two were then a split.

**Fix.** A shunned host decides nothing for lack of voters. Members who have only refused may be busy, so their absence counts only after a minute.

**Test.** `TwoFaultyMachinesTest`. No job failed in 300 runs: seeds 1 to 150, with each of the two bugs.

**Cost.** On a grid where most members have paused, a job that really does not repeat fails a minute later.
