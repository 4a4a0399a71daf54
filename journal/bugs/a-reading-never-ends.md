# A reading of homes never ended

**Seen** twice in 38 minutes on [1,000 real peers](../where-the-time-goes.md#the-fleet-on-1000-processes), as an exception in `LedgerLookup`. No answer was wrong.

**Cause,** found by reading. A lost task's age was the present less the beginning of its loans, and the record of those loans is made when it is first asked for. So the beginning could be read a millisecond after the present.
The negative age broke a bound, the reading never told its listener that it was over, and the task was left to wait.

**Why no test saw it.** The simulator's clock stands still within an event, and a real one does not.

**Fix.** An age is at least 0. A simulated clock that sometimes moves within an event would find the rest of this kind, and was not built.
