# A stage failed while the keepers of its input slept

**How it showed.** A job ran on eight laptops. Eight always-on servers came online, and kept a stage that read it. The laptops slept for an hour. When they woke, the job gave its value, but the stage had failed with "input lost".

**Found by** a model tester, on real processes with shifted clocks.

**Cause.** `EndWatch.mayBeWithTheAbsent` does not count absent laptops if the eight closest live peers are always on. But a running job's seats stay where they were given. It does not show if a server has the input's code, since that server then stands in.

**Fix.** None yet. Counting every absent peer would do, but a stage whose input is really gone would then often wait for a whole retention.

**Test.** `SleepingInputTest`, which is expected to fail.
