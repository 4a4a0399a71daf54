# With two of eight keepers lost, no retry of a running job succeeded

**How it showed.** An interrupted sweep could not go on: "6 of the 7 keepers that are needed have confirmed".

**Found by** a model testing the clients, on real processes.

**Cause.** A retry asked for all the receipts that a new job needs. That number allows for two crashes to come.

**Fix.** The profile remembers each acknowledgement. A retry of such a job is saved as soon as a keeper shows that it has the job.
Six receipts for a job that was never acknowledged were rejected: two keepers that never got it, two emptied disks and a liar would be a quorum that denies it.

For other profiles the keepers bear witness. Each stores that it has seen as many keepers hold the job as a save needs, and signs that when receipts are lacking. The word of b + 1, and at least two, is enough.

**Test.** `WitnessedSaveTest`, and `ProfileMemoryTest.anAcknowledgedJobStaysSavedWhenTooFewKeepersAreLeftToSaveOne`.

**Cost.** One small synced file for each job, and a wait for it of at most 0.4 s.
