# A task that was both shared and checked was never shared

**How it showed.** Fibonacci 60, with 61 different tasks, had no end.

**Found by** a model that wrote a researcher's jobs.

**Cause.** It was held as a checked task, and the table names only plain ones.

**Fix.** It is a shared task that spawns itself as a checked one.

**Test.** `SearchMemoryTest.aTaskThatIsSharedAndCheckedIsShared`.

**Cost.** It counts twice against the limit on depth. Like any checked task below a shared one, it is checked by running it again if it takes under a second.
