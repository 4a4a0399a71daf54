# `srand(clock())` gave every row the same numbers

**Found by** a model tester, who compared programs with their native builds.

**Seen.** Six rows of a sweep all gave 6906.

**Cause.** The CPU clock counts instructions, and those are equal at the start of each row.

**Fix.** The clock starts below 4 ms, at a hash of the arguments, and ticks in microseconds as on Linux. Rows with the same arguments still get the same seed, and different rows get one of 4,000.
Failing the job was the other option. But a seed that has passed through arithmetic cannot be recognised, and many programs read the clock before they seed from an argument.

**Test.** `ProgramsTest.asASeedItDiffersBetweenRows`.
