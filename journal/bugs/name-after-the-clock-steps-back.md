# After a clock was put back 14 s, a name gave the older job

**How it showed.** One profile saved two jobs under one name, and the name meant the first.

**Found by** a model that replayed other projects' bug reports.

**Cause.** Keepers overrule a date only if it is 15 s wrong.

**Fix.** A named job is dated after the last job of that name that the profile knows, if that is at most 30 s ahead.

**Test.** `ProfileMemoryTest.aNameMeansTheLaterJobThoughTheClockWasPutBackBetweenThem`.

**Cost.** None.
