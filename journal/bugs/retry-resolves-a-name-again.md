# The same request with the same key got 409

**How it showed.** A job named "model" read the result "model". Its retry was said to be another job.

**Found by** a model testing the core, on real processes.

**Cause.** Each try looked the name up again.

**Fix.** The key's files now hold the first try's lookups and a hash of its bytes.

**Test.** `TrueRepliesTest.aRetryReadsTheResultThatANameMeantAtFirst`.

**Cost.** One more synced file for each key.
