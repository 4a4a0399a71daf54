# A lost or shared upload gave "refused" or "busy" for a valid job

**How it showed.** Python threads with one key got `Busy` or `Refused` for a saved job. An upload that was resumed after a day was refused, and so was a job whose upload the peer had lost.

**Found by** a model testing the clients, on real processes.

**Cause.** The first try to finish deleted the upload under the others. A `PUT` cleared out old uploads, its own among them. A missing upload was a bad request.

**Fix.** An upload is kept while a submission reads it. A missing one gives 410, or 201 if the key's job is saved. Python waits its turn, submits even after a failed upload, and sends a lost one again.

**Test.** `TrueRepliesTest` and `test_lost_upload.py`.

**Cost.** A new status.
