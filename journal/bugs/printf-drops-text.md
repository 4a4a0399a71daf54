# `printf` dropped text

**Found by** a model tester, who compared programs with their native builds.

**Seen.** `%Ld` and a lone `%` printed nothing, or only a part. `sscanf` with `%Ld` stored nothing.

**Cause.** musl gives -1 for a format that it does not know, and programs never look.

**Fix.** glibc's further sizes work. An unknown conversion in `printf`, `scanf`, `strftime` or `strptime` fails the job.

**Test.** `formats.c` in `GeneratedCallsTest`, and rows of `ProgramsTest.whatItCannotDoFailsIt`.
