# A job with Guava 33.8.0 was refused

**How it showed.** "the job's classes are not valid: Bytecode offset out of range; bci=181, codeLength=179". Guava 33.5.0 loaded.

**Cause.** A type annotation on a local variable names offsets in the code. `Desugar` replaces each `invokedynamic` by a shorter call, and copied those annotations unchanged.

**Fix.** It drops them. Nothing reads them.

**Test.** `JdkCallsTest.anAnnotatedVariableMayFollowDynamicCalls`, which was refused in the same way. The tests of libraries now use Guava 33.8.0.
