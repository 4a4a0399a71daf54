# Clerks that withheld retractions hid a later notice

**Who found it.** A model tester, by reading, and then in the simulator.

**How it showed.** A host's two clerks delivered all its letters, and none of its retractions. It then ran a task falsely, told of that, got a quorum's receipts, and left. It was never convicted.

**Cause.** A keeper takes two open notices from one member. The two stale ones had those places, so the third was dropped when it was opened. Its receipt had gone long before, so the host asked nobody else. Retractions have no receipts.

**Fix.** A notice carries the secrets of its host's earlier ones in the job, under its signature. A keeper that takes the letter has them too. The host repeats a secret until a letter with it has a quorum's receipts, and keeps the latest 16.

**Cost.** 34 bytes and one hash for each secret.

**Test.** `LyingClerksTest.clerksThatWithholdRetractionsLeaveRoomForTheHostsNextNotice`, which fails if keepers ignore those secrets.
