# Fortran trapped on a string assignment

**Found by** a model that tried 64-bit sizes.

**Seen.** The manual's recipe ended in `signature_mismatch:s_copy`. With 64-bit longs, old C such as `extern char *malloc();` would have trapped too.

**Cause.** f2c declares as `int` a function that gives nothing. Linux lets that pass, and WebAssembly checks the types of calls.

**Fix.** `Prototypes` fits each direct call to the definition, in the job or in the C library. A call through a pointer of another type still traps.

**Test.** `ToolchainTest.aCallFitsItsFunctionAsOnLinux`. A Fortran program with strings and an unformatted file gave the native bytes.
