# `submit` refused a root task that `run` accepted

**How it showed.** A root whose constructor made 400 KB ran under `run`, and was refused by `submit` for a limit that the manual lacks. `run` also took more than 256 inputs.

**Found by** a review of release 0.2.0.

**Cause.** The root task is in the submission, which goes with every loan and may take 256 KiB.

**Fix.** A root of over 128 KiB travels as an input that the job cannot see (`LargeRoot`), and the worker puts it back. `run` and `submit` prepare a job in one place, which holds the limits on inputs.

**Test.** `ApiTest.aLargeRootTaskRunsOnTheGridAsItDoesHereAndIsNoInputOfTheJobs`.

**Cost.** Such a root counts towards the 256 MiB of inputs, and every peer that works on the job fetches it.
