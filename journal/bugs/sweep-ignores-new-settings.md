# A repeated sweep ignored its new name, priority and memory

**How it showed.** A sweep that was cancelled for its `--memory 200g` waited again under `--memory 200m`. A new `--name` gave an older job's value.

**Found by** a model testing the clients, on real processes.

**Cause.** The resumed job kept its ancestor's whole description.

**Fix.** The new job has the command's settings. A running job with other settings is cancelled and resumed.

**Test.** `SweepTest.aRepeatedSweepTakesItsNewSettingsAndAReplacedOutputIsNoticed`.

**Cost.** A sweep that is renamed when it already has its value is computed again.
