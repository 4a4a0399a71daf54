# The hash codes of the JDK's enums differed between peers

**How it showed.** A task that hashed `Comparator.naturalOrder()`, or an enum that it got from a class literal, failed as `unrepeatable`.

**Found by** a review of release 0.2.0.

**Cause.** Every enum was trusted to have a settled hash code, but only the job's own and two of the JDK's have one.

**Fix.** Any other enum is treated as an array is: the sandbox hides its address, and gives the hash code of its name.

**Test.** `JdkCallsTest.noEnumOfTheJdksShowsAnAddress`, `SpoiltWorkerTest.theNaturalOrderHasOneHashCodeInEveryWorker`.

**Cost.** Hashing a collection class of the job's own that holds such an enum fails at the line.

**Rejected.** Settling any enum that a job asks for would let it change keys in the tables of the loader and the JDK.
