# A grid of one member showed no finished parts

**How it showed.** `result --partial` was empty after hundreds of tasks had finished.

**Found by** a model testing the core.

**Cause.** The client wanted a second member's signature on each part.

**Fix.** It also takes the word of a member who has all of the job's keepers' seats, and so could end the job alone.

**Test.** `ShownPartsTest.withNoWitnessItCountsOnlyIfItsSignerHasEverySeat`.

**Cost.** None.
