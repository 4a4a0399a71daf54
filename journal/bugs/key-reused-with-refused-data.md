# A reused key gave the earlier job for data that the root refuses

**How it showed.** The same request, with its upload made anew from other bytes, got 201 and the first job. No release had this.

**Found by** a model testing the clients' fixes.

**Cause.** A retry whose job could not be made was recognised by the request's digest, which does not cover uploads.

**Fix.** Such a request gets 409 with the job's ID and the reason, if it names an upload.

**Test.** `TrueRepliesTest.aKeysJobIsNotGivenForOtherDataThatItsRootRefuses`.

**Cost.** So does a true retry with an upload, if a later release refuses its code.
