# A shared bug won after a blackout, in a test that had no dispute

**How it showed.** `HiddenOutbreakTest.aDisputeOnALargeItemOutlivesABlackout` ended with a wrong value at `-Doutbreak.seed=1000004`. Its usual seeds passed.

**Found by** a model that shifted the seeds of every test.

**Cause.** The test did not force its trigger. It let a third faulty machine meet a faulty task, waited 15 s, and cut the power. On this seed that machine got its next leaf only after 10 s,
and the check was still queued behind others at the blackout. No sound machine had run the task, so no two votes had differed, and there was no dispute to outlive anything.
The run was lost with the machine's memory, and a sound machine did the task again. With the blackout 1.5 s later, the keepers fetch the item from the parties' disks, and the value is right.

**Wrong guess.** I expected a notice that the keepers had lost. The trace has none, because none was sent.

**Why no rule mends it.** A blackout 5 s sooner stops the faulty run itself, and then nothing in the grid has ever shown the bug. Writing every signed run to disk before its check would only move that edge,
at the cost of a write for each batch of every job. It is the [floor](../bugs-in-large-jobs.md#the-floor): over f machines agree, and none is contradicted.

**Fix.** The manual promised too much, and now says that a run counts as contradicted only once its check has come back. The test waits for the dissent and asserts that it has come, that the job is open and that nobody is convicted.
It then cuts the power after 20 ms, and again after 10 s. Both are right on 12 fresh seeds, that one among them.
