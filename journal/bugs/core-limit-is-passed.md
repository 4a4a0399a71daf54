# A volunteer who gave one core had two busy for minutes

**How it showed.** In the simulator, with jobs whose continuations are long. From the list of 0.2.0's known bugs.

**Cause.** A step that is expected to be short runs beside the slots. One that turned out long stayed there.

**Fix.** It leaves that lane after 0.1 s, and it or another step pauses. The lane is in use a tenth of the time at most, after a burst.

**Test.** `CoreLimitTest`.

**Cost.** Past that allowance, a short join pauses a step and does not run beside it.
