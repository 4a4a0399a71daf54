# A backup that was copied back in place went unnoticed

**How it showed.** A running peer's folder was copied, a job was saved, and after a crash `cp -a` put the copy back. The job's record was gone, with no alarm.

**Found by** a model testing backups, on real processes.

**Cause.** A receipt did not replace the stamp, and writing into the existing stamp kept its time of birth.

**Fix.** A receipt for a job or for a seat replaces the stamp, as a vote does.

**Test.** `ReceiptStampsTest`.

**Cost.** Four more syncs for each receipt. Receipts that come together share them.
