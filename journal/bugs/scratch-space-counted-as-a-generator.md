# Scratch space counted as a generator

**Found by** a model tester, with `quarry run` beside 0.6.0 and plain Java.

**How it showed.** A task filled a marked `char[]` with `getChars`, took a parity in place, and failed for drawing from a generator. It ran on 0.6.0.

**Cause.** Of the JDK's methods, only `arraycopy`, `fill` and `setAll` were known to assign an array's numbers.

**Fix.** Every call that the allow-list says writes to an array does so.

**Still open.** Three right programs are refused with that message: one that fills its array through `ByteBuffer.wrap`, a memo of powers, and one that seeds only if the seed differs from the last. Each looks just like a program with a wrong value.

**Test.** `GeneratorsTest.countsSumsAndTablesAreNoGenerators`, and three tests beside it that are expected to fail.
