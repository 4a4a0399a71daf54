# An attempt dropped the writes of a task that threw

**How it showed.** A task counted in an array and threw. The continuation of its attempt read 0, where plain Java reads 1.

**Found by** a model comparing jobs with plain Java.

**Cause.** Only a task that returned was checked for changes to shared data.

**Fix.** The exception's message now notes such a change, and a task that is given that `Attempt` fails. The note is text, so joins and older peers need no change.

**Test.** `KnownDifferencesTest.anAttemptWritesAndThenThrows`.

**Cost.** The job fails even if nobody would have read the change.
