# A constructor's `List` parameter was refused

**How it showed.** `run Job.java -- 1,2,3` was refused when the list belonged to a second constructor.

**Found by** a review of release 0.2.0.

**Cause.** Only the canonical constructor's types were read with their type arguments.

**Fix.** All are.

**Test.** `JdkCallsTest.aConstructorTakesAListArgument`.

**Cost.** None.
