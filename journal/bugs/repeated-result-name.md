# A repeated `--input-result` name dropped a result

**How it showed.** `x=A` and `x=B` gave a certified value from B alone.

**Found by** a model that replayed other projects' bug reports.

**Cause.** The option was parsed into a map.

**Fix.** It is a list, and a repeated name is refused, as for files.

**Test.** `SweepTest.twoResultsOfOneNameAreRefused`.

**Cost.** None.
