# A short name gave another job's value

**How it showed.** `quarry result 4`, with no job of that name, printed the value of the job whose ID began with 4.

**Found by** a model testing the clients, on real processes.

**Cause.** One digit was enough for the start of an ID.

**Fix.** It takes six. `list` shows ten.

**Test.** `SweepTest.aShortNameIsNotTakenForTheStartOfAnId`.

**Cost.** Scripts that cut IDs to under six digits are refused.
