# An `fstream` wrote at the wrong place after a read

**Found by** a model tester, who compared programs with their native builds.

**Seen.** After `getline`, `<<` overwrites the next line with gcc. Here it appended to the file, with no error. A `seekp` between the two avoids it.

**Cause.** libc++ dropped its buffer when a stream changed direction, and did not seek back. A read straight after a write lost what was written in the same way. The fault had been mended only in C's streams.

**Fix.** Each change of direction first brings the file to the stream's position. A write to a stream that is open only for reading fails at once, as with gcc.

**Tests.** `aStreamWritesWhereItStoppedReading` in `LibraryDifferencesTest`. `GeneratedCallsTest` now mixes reads, writes and seeks on one `fstream` in each mode.
