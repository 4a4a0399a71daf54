# A multi-release library ran its oldest classes

**How it showed.** It gave 8 where plain Java gave 17.

**Found by** a model testing Java values and libraries.

**Cause.** Packing skipped all of `META-INF`.

**Fix.** `Releases` takes each package's newest classes that add no forbidden call. Always taking the newest broke Jackson's long decimals, whose newer class makes a `VarHandle`.

**Test.** `MultiReleaseTest`.

**Cost.** Such a package runs as it does on an older Java.
