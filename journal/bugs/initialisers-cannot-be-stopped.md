# A step in an initialiser could not be cancelled or paused

**How it showed.** A static initialiser that was stuck in a JDK call kept a volunteer's core for good. Any initialiser ignored a pause, and ran for a job that was only prepared.

**Found by** a review of release 0.2.0.

**Cause.** Pauses, cancels and the watch for stuck calls began only once the program was loaded.

**Fix.** A program loads on a thread of its own, and its initialisers run only while a step that is not paused waits for them. One `Leash` holds steps and loads alike. A call that ignores a cancel for a second of CPU time, or a pause for four, ends the worker once the other steps would lose less. The four seconds double each time that the step starts again, so an honest long call ends some time.

**Test.** The initialiser cases of `IsolationTest`.

**Cost.** A prepared job's initialisers wait for its first step. A step that is paused inside a JDK call of over four seconds may run again.
