# Jobs that had lost two keepers were handed over no sooner than the rest

**How it showed.** The audit's `backlog` stranded 3 of 2,000 jobs, on a busy machine. In the simulator, the last job that had lost two keepers was safe only when all hand-overs were done.

**Found by** a model, who printed the queue's length during `BacklogTest`.

**Cause.** The queue puts such jobs first, but a seat joins it only at a tick, and it was nearly always empty. An empty queue also let the new committees meet, at a third of all messages.

**Fix.** The ticks go first to the seats that have lost several keepers, and the postponing lasts while hand-overs are being decided. See [the figures](../what-a-job-costs-its-keepers.md#hand-overs-in-a-backlog).
Keepers that get well under half a core can still strand jobs of so large a backlog.

**Test.** `BacklogTest.theJobsThatLostTwoKeepersAreSafeBeforeMostOthersAreSeenTo`.
