# `localtime` and `ctime` trap

**Found by** a model tester, who compared programs with their native builds.

**Seen.** Every call fails the job with "a null or wild pointer". So does `%Z` in `strftime`, for a date that the program filled in itself. Both ran in 0.6.0.

**Cause.** The first KiB of memory now traps, and the C library itself uses null pointers there: in `__secs_to_zone`, and for a null `tm_zone`.

**Fix.** Two edits of the library test those pointers. No release had the bug. The rest of the library was not read for the same mistake.

**Test.** `localTimeWorks` and `aDateWithNoZoneIsFormatted` in `LibraryDifferencesTest`.
