# Three more calls of the C++ library differed with no error

**Found by** a model tester, who compared programs with their native builds.

**Seen.** `readsome` on a file that was just opened gives 0 bytes. `polar(-2.0, 0.5)` is NaN. With `boolalpha`, `setw` pads the item after the bool.

**Cause.** libc++ chooses otherwise than gcc's library, and no edit covered these.

**Fix.** Files and strings tell how much of them is left, `polar` is the plain product, and a bool is padded like a number.

**Left.** `readsome` may give other pieces than with gcc, and nothing from `cin`. The manual lists that.

**Tests.** `readsomeReadsAFile`, `aComplexNumberMayHaveANegativeAmplitude` and `aWidthPadsABool` in `LibraryDifferencesTest`, and `GeneratedCallsTest`.
