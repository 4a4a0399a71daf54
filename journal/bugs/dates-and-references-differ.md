# Some formats of dates, and some back-references, differ from glibc's (open)

**Found by** a model tester, who compared 47 dates and 38 patterns with gcc's build.

**Seen,** with no error:

- `strptime` loses `%p` before `%I`, so `PM 03` is 3 o'clock. It refuses `930` as `%H%M` and a second of 61, and takes a year with a sign.
- A back-reference ignores `REG_ICASE`. One to a group that took no part matches the empty text, where glibc's fails.
- `` \` `` and `\'` never match, and `a{,2}` is refused.
- In the C locale, `btowc(200)` is not `WEOF`.
- After a write to an `fstream` that appends, `tellp` gives the file's end. gcc's library adds the bytes to the position before.

**Cause.** musl and libc++ choose otherwise, and no edit covers these.

**Fix.** None yet.

**Tests.** `theHalfOfTheDayMayComeBeforeTheHour` and `aPatternRefersBackInAnyCaseButNotToAGroupThatIsLeftOut` in `LibraryDifferencesTest`, expected to fail.
