# An `fstream` writes at the wrong place after a read

**Found by** a model tester, who compared programs with their native builds.

**Seen.** After `getline`, `<<` overwrites the next line with gcc. Here it appended to the file, with no error. A `seekp` between the two avoids it.

**Cause.** Probably libc++ drops what it has read ahead, and does not seek back. The same fault was mended only in C's streams.

**Fix.** None yet.

**Test.** `aStreamWritesWhereItStoppedReading` in `LibraryDifferencesTest`, expected to fail.
