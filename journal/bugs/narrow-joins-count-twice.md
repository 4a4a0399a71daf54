# Joins with a function nested only 50,000 deep

**How it showed.** 50,001 levels of `Step.first(1, i -> below)` failed as over 100,000 deep.

**Found by** a model that wrote a researcher's jobs.

**Cause.** Even one task was made by a range, which is a level of its own.

**Fix.** Up to 32 tasks are made at once, as those of a function with changeable captures already were.

**Test.** `DepthTest`.

**Cost.** None.
