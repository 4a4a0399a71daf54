# Two honest workers and one wrong one never ended a job

**How it showed.** With all other members paused, the job stood still while its hosts asked for checks without end.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** An inquiry forgot who had refused before it saw that nobody was left, so it waited for a panel that could not be had.

**Fix.** `Turnout` asks each person once in a round, and rests between rounds for longer as the inquiry ages. When a round has run out, f + 1 votes that outnumber any rival carry.

**Test.** `FewWorkersTest`.

**Cost.** A member who comes back may be asked up to 10 s later.
