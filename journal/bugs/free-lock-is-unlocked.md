# Unlocking a free lock did not throw

**How it showed.** A job had a value where plain Java throws `IllegalMonitorStateException`.

**Found by** a model comparing jobs with plain Java.

**Cause.** The stand-in for `ReentrantLock` kept no count.

**Fix.** It counts, and a static lock counts in each task by itself.

**Test.** `KnownDifferencesTest.aFreeLockIsUnlocked`, and `StaticLock` in `language.java.txt`.

**Cost.** A continuation cannot unlock a static lock that its task took.
