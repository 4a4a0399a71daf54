# A multi-release library ran its oldest classes

**How it showed.** It gave 8 where plain Java gave 17.

**Found by** a model testing Java values and libraries.

**Cause.** Packing skipped all of `META-INF`.

**Fix.** The jar is opened for the running JDK, as a class path opens it.

**Test.** `MultiReleaseTest`.

**Cost.** A library's newer classes may make calls that jobs may not, and then fail.
