# A sweep reported rows that its output lacked

**How it showed.** An editor saved the output during the sweep. The file had no rows, the status was 0, and the job was forgotten.

**Found by** a model testing the clients, on real processes.

**Cause.** The sweep wrote on to the file that had been replaced.

**Fix.** At the end it syncs the file by its name, and compares a checksum with that of what it wrote. If they differ it fails, and keeps the job.

**Test.** `SweepTest.aRepeatedSweepTakesItsNewSettingsAndAReplacedOutputIsNoticed`.

**Cost.** One more reading of the output.
