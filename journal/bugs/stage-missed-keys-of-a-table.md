# A stage missed the keys of an earlier job's table

**Found by** a model tester, on real peers.

**How it showed.** A fastutil or Guava table was keyed by static objects that both jobs declare. A stage with one more static object of its own found few of them, and its wrong sum was certified. So did `replay --with`.

**Cause.** Static objects took their identity hash codes from one sequence over all of a job's initialisers. The reader put its own constant in place of the copy, with another code, and only the JDK's tables are hashed again.

**Fix.** A code now follows from the static field that holds the object, or from its class if an initialiser asks for it. Where it differs all the same, a value that also holds plain objects is refused. Those may remember the old code, as a library's table does.
That includes such results of 0.6.0. A record that keeps a code in a component is not noticed.

**Tests.** `EarlierResultTest.aTableKeyedByConstantsFindsItsKeysOrIsRefused` and `MendedRunTest.aFixThatChangesAConstantsHashCodeCannotLeaveAKeyStale`.
