# `ftell` gave 0 on a file that was opened for appending

**Found by** a model tester, who compared programs with their native builds.

**Seen.** The usual test for an empty file wrote a header three times.

**Cause.** glibc seeks to the end in `fopen("a")`, and musl does not.

**Fix.** It does now. A write straight after a read also goes where glibc puts it.

**Test.** `stdio.c` in `GeneratedCallsTest`.
