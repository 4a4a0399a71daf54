# A repeated sweep read its own result

**How it showed.** `sweep --input-result r=m --name m` was interrupted. The same command was refused while the job ran, and later swept over the job's own values.

**Found by** a model testing the clients' fixes.

**Cause.** The name was looked up again, and by then meant the sweep.

**Fix.** The sweep's folder keeps the IDs of its inputs. A name that the sweep itself has taken means what it did before. If an earlier release made the folder, the command asks for the ID.

**Test.** `SweepTest.aRepeatedSweepDoesNotReadItselfUnderItsInputsName`.

**Cost.** One more small file for such a sweep.
