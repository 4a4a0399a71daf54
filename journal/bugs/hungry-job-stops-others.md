# A job whose tasks fit no worker stopped other researchers' jobs

**How it showed.** Beside it, a job of 20 s did not end in three minutes. From the list of 0.2.0's known bugs.

**Cause.** A worker that dies reports no CPU time. The job was never charged, stayed small, and went first for ever.

**Fix.** A step that ends in trouble is charged the time for which it had a core, at its holder and at its lender.

**Test.** `TasksThatFitNowhereTest.anotherResearcherKeepsAShare`, for which the simulator got a model of the heap. On eight real peers the second job now ends.

**Cost.** None known. The hungry job still has its share, and spends it on restarting workers.
