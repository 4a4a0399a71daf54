# Finished rounds sometimes run again after a blackout

**How it showed.** A job of rounds ran 44 to 316 checked tasks again after a power cut of the whole grid, in 9 simulator seeds of 166. The answer was right each time.

**Found by** the review that began the round.

**Cause.** Not traced. A guess is that rival holders had cut one task differently, and that `FactStore.add` keeps the graph with less work below it.

**Still open.** No fix was tried. `KeptWorkTest.itDoesForRoundsOnEverySeed` shows it, and is expected to fail.
