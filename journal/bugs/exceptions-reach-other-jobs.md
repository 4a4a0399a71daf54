# One job could read and change another's exceptions

**How it showed.** A neighbouring job changed a certified result, or hung other jobs. Alone, an exception class with its own `hashCode` gave a false `NullPointerException`, and 100,000 exceptions took minutes.

**Found by** a review of release 0.2.0.

**Cause.** One weak table for the whole worker recorded which exceptions jobs had made. It called their `hashCode` and `equals` under its lock, from the superclass's constructor.

**Fix.** The table is gone. An exception of the JDK's classes that a job makes carries a mark as its first suppressed exception, which jobs cannot read. `==`, `initCause` and `addSuppressed` are the JDK's own for every exception, since the JVM is told never to reuse one.

**Test.** The first three of `IsolationTest`, and the exception cases of `JdkCallsTest`.

**Cost.** None.
