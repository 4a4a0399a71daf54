# Two written files became one

**Found by** a model tester, who compared programs with their native builds.

**Seen.** `Müller.txt` and `Möller.txt` in Latin-1 gave one file. So did two names that differ only in their Unicode form.

**Cause.** Paths were decoded with replacement, and all were composed.

**Fix.** A name that is not UTF-8 fails the job. Only the names of inputs are composed.

**Test.** A row of `ProgramsTest.whatItCannotDoFailsIt`, and `descriptors.c` in `GeneratedCallsTest`.
