# An attempt dropped the writes of a task that threw

**How it showed.** A task counted in an array and threw. The continuation of its attempt read 0, where plain Java reads 1.

**Found by** a model comparing jobs with plain Java.

**Cause.** Only a task that returned was checked for changes to shared data.

**Fix.** A task that fails after such a change has broken a rule, and an attempt never catches a broken rule.

The first fix noted the change in the exception's text, and failed the task that was given that `Attempt`. It missed a task that changed shared data and did not throw: the attempt caught the sandbox's complaint, and code that ignored the error read 0 for 1.

**Test.** `AttemptTest.passesOnABrokenRule`, and `KnownDifferencesTest.anAttemptWritesAndThenThrows`.

**Cost.** The job fails even if nobody would have read the change.
