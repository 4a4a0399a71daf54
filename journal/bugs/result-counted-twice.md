# A result that a stage read counted twice against the disk

**How it showed.** Eight peers held 53 MB of one researcher's results, of a share of 67 MB. A stage that read them was saved and computed, and then waited for room. After it was cancelled, the researcher's smallest job still got "busy", until the peers restarted.

**Found by** a model tester, on real processes.

**Cause.** A result's payloads become a stage's chunks as they are. The cache marked such a payload as a file for good, so it was taken off the room for values and also counted as a value.

**Fix.** Each hold says what it is for, and a payload is a file only while a hold says so. One that is held as a result counts as a result alone. The room for new inputs counts it once too.

**Test.** `RoomOnceTest.aResultThatIsAnInputTooIsCountedOnce`.
