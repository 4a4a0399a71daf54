# Each `$ref` in a sweep's row pointed to the wrong place

**How it showed.** A child's parent was `#/value`, where `run` gives `#`.

**Found by** a model testing the clients, on real processes.

**Cause.** Pointers started at the attempt around the value, which the command and Python then strip.

**Fix.** In a part that is an attempt, they start at its value. Rewriting them in each client was rejected, since a job's own map may look like a pointer.

**Test.** `SweepTest.aRowsPointersStartAtItsValue`.

**Cost.** A script that follows pointers in such parts starts one level lower.
