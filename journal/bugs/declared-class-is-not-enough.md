# A result was refused though the reader declared its classes

**How it showed.** A list of `Shape` failed with "it holds a Square", unless the reader made a `Square` too.

**Found by** a model testing the clients.

**Cause.** Only classes that the code names were loaded.

**Fix.** A job that reads results also loads the author's records and enums, the subtypes of what it has, and the types of their fields. A `ConcurrentHashMap` or `IdentityHashMap` must still be used by the reader.

**Test.** `EarlierResultTest.aClassNeedOnlyBeDeclared`.

**Cost.** A forbidden call in such a class now refuses the job.
