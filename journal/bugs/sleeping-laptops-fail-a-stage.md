# A stage failed while the keepers of its input slept

**How it showed.** A job ran on eight laptops. Eight always-on servers came online, and kept a stage that read it. The laptops slept for an hour. When they woke, the job gave its value, but the stage had failed with "input lost".

**Found by** a model tester, on real processes with shifted clocks.

**Cause.** `EndWatch.mayBeWithTheAbsent` did not count absent laptops if the eight closest live peers were always on. But a running job's seats stay where they were given. It does not show if a server has the input's code, since that server then stands in.

**Fix.** Every absent peer counts. No release had the bug. A stage whose input is really gone now often waits for a whole retention before it fails.

**Still open,** by reading: a small grid forgets absent peers at a restart, and they then do not count.

**Test.** `SleepingInputTest`.
