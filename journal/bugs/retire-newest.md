# `release retire` took the newest runtime

**How it showed.** After an update, the earlier release's command retired the new runtime for good, with no `--force`.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** Any other runtime of the language counted as its replacement.

**Fix.** Only a later one counts, and only if it is not retired.

**Test.** `ReleaseCommandTest`.

**Cost.** None.
