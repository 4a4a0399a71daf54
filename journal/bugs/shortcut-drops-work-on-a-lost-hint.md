# One crash made a tiled graph run three seconds of certified work again

**Who found it.** A model, when a change to the scheduler moved `GraphsTest.aCrashCostsATiledGraphOnlyItsLastFewSeconds` just over its limit. On 0.6.0 that test passed by its seed: two or three of eight others failed.

**How it showed.** After the crash of a peer that held only a few tiles, each step ran 2.3 to 2.4 times, in place of 2.01. The root's ledger fell from about 1,200 entries to 91.

**Cause.** A graph goes on from its tiles' hints. When their holder was lost, those tiles were run again, and the tasks that had fired on their values stayed, as they should.
But if a shortcut was certified just then, the new graph took each child's present outcome, and those had none. So everything downstream was dropped, with its certificates.

**Fix.** A graph that replaces a different one also takes what a retracted child had told that one. The run that is under way confirms or overturns it, as before. On six seeds each step then ran 2.007 to 2.015 times.

**Test.** `RetractedHintTest`.
