# A step's fuel depended on the worker's history

**How it showed.** The first step to list a static `unmodifiableMap` over a map class of the job's paid more than later ones, so peers could differ at a limit. It was on the list of 0.2.0's known bugs, with no program.

**Cause.** The wrapper was shared, and keeps the first key set and entry set that the job's code gives it.

**Fix.** Such a wrapper counts as changeable, so each task gets its own.

**Test.** `StaticsTest.aViewOfTheJobsOwnMapCostsEveryStepTheSame`.

**Cost.** One small copy for each task that reads it.
