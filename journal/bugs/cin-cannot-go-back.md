# A second pass over `cin` read nothing

**Found by** a model tester, who compared programs with their native builds.

**Seen.** After `cin.seekg(0)` the total was 0.

**Cause.** libc++'s buffers for the standard streams cannot seek.

**Fix.** They seek in the underlying `FILE`.

**Test.** `streams.cpp` in `GeneratedCallsTest`.
