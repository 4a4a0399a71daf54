# Tasks wrote to one array through a static buffer

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** With two slots, a job with a static `ByteBuffer.wrap(ARRAY)` got wrong certified values or failed as `unrepeatable`, and honest members were shunned. A static `Arrays.asList(ARRAY)` did not follow its array. It was on the list of 0.2.0's known bugs.

**Cause.** The array was frozen and shared, and each task's copy of the buffer wrapped that same array. The JDK's writes have no guard.

**Fix.** An array that a writable buffer or list holds is never frozen. A task gets one copy of the array and its views together, and the rules for scratch space apply by whichever way it is reached.

**Test.** `StaticsTest`, the cases on views of static arrays, and the generated programs of `PlainJavaTest`.

**Cost.** Such an array is copied for each task that uses it. A read-only buffer over an array that tasks change fails at the line.
