# Three more calls of the C++ library differ with no error

**Found by** a model tester, who compared programs with their native builds.

**Seen.** `readsome` on a file that was just opened gives 0 bytes. `polar(-2.0, 0.5)` is NaN. With `boolalpha`, `setw` pads the item after the bool.

**Cause.** libc++ chooses otherwise than gcc's library, and no edit covers these.

**Fix.** None yet.

**Test.** `readsomeReadsAFile` and `aComplexNumberMayHaveANegativeAmplitude` and `aWidthPadsABool` in `LibraryDifferencesTest`, expected to fail.
