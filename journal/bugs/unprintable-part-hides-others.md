# One part that could not be printed hid a job's other parts

**How it showed.** With a linked list of 500 objects as one part, `result --partial` reported a bug, and Python said that no peer answers.

**Found by** a model testing the clients, on real processes.

**Cause.** The limit on depth stopped the reader in mid-value, so the next part could not be found.

**Fix.** Each part is read to its end, and then left out if it is past a limit.

**Test.** `SweepTest.aPartThatCannotBePrintedHidesNoOther`.

**Cost.** None.
