# A helper package was trusted like a library

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** With the code in a package beside the root's, `==` on `Object`s was false for a memo's object or a checked task's value, `indexOf` gave -1 for a checked array, `instanceof RandomAccess` showed the class of a memo's key, keys whose `equals`, `compareTo` or `toString` left a field out gave other values, and a list lost its own `toString`. Guava's `Equivalence.identity`, `Predicates.instanceOf` and `indexOf` did the like. In the root's package all of these failed at the line.

**Found by** reading, and then shown against plain Java.

**Cause.** All code outside the root's package was taken to compare objects and test classes only to spare work.

**Fix.** Only a list of widely used libraries are taken so, without their classes for identity (`TrustedLibraries`). `isInstance` counts in those too, and so does a call that asks one of their collections about an object.

**Test.** `OtherPackagesTest`.

**Cost.** Any other library is now read as the author's code is, so a job that passes a memo's objects on, or keys a memo by that library's objects, may fail at a line where it was right.

**What failed.** A list of just the four libraries that the manual names refused three of six ordinary programs with Eclipse Collections and JGraphT. The libraries on the longer list are treated as they were before, and their code was not audited.
