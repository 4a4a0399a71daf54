# A hash set in the root's constructor lost its keys

**How it showed.** Comparable records that hold an array were changed after they were added. The set found 100 under `run`, and 5 under `submit` and Python.

**Found by** a model testing the clients.

**Cause.** Only `run`, `replay` and workers had [the agent](../buckets.md), but the submitter runs the constructor.

**Fix.** A JVM with no agent loads a job's classes as raw `Comparable`s, which the JDK's trees never compare. Starting the agent in more commands would have left out a researcher's own Java client.

**Test.** `BucketsTest.alsoInASubmittersJvmWhichHasNoAgent`.

**Cost.** In the submitter, a lookup among n of a job's keys with one hash code takes n steps.
