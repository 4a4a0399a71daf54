# A saved job was told "busy"

**How it showed.** A retry with an `Idempotency-Key` was told "busy", which means that nothing was saved, while slow uploads or the compiler's queue held it up. Its user made a second job.

**Cause.** The queues came before the key was looked up.

**Fix.** The key is claimed first. Once a job was signed under it, any "busy" becomes "no answer" with that job's ID. Uploads of up to 1 MiB have room of their own, so slow large ones do not hold them up.

**What failed.** An independent tester (a model) had a job saved after its key was told busy: a try that the client had given up was still waiting for the key. A try now gets "no answer" while another waits (`ApiTest.aGridWithTooFewPeersSaysBusy`). A try that the network delivers only after the answer cannot be told from a new one.

**Test.** `ApiTest.slowUploadsHoldUpNoSmallJobAndMakeNoSavedOneBusy`.

**Cost.** Large uploads share 100 MiB, where all uploads shared 116.
