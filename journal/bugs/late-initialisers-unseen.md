# Initialisers saw other values than in plain Java, and libraries' collections were trusted

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** Of 45 model-written programs about initialisers, several packages and library jars, 21 silently differed from plain Java. For example, a holder class sorted a table by a comparator that read a sign which tasks set. Two classes took their numbers from a counter in another package, in the wrong order. A library's plugin never registered itself. Guava's `HashBiMap`, written and never read, did not throw on a repeated value.

**Cause.** Plain Java may run an initialiser in the midst of a task, and a job runs all before the first. What an initialiser reads was found by reading its code, which left out libraries, stored functions and all that the JDK calls back. A class with no initialiser of its own never counted as ready, so changes to its fields were not watched. A library's refused class was merely left uninitialised, and its methods still ran. Any library's collection was taken to keep the JDK's contracts.

**Fix.**

- Each use of a static field is noted as the initialisers run, and checked like those that the code shows (`InitialiserWrites`).
- A task that changes what such an initialiser reads fails, even if it puts that back, and by whatever way it got hold of it.
- A library's class whose initialiser changes another's field at an uncertain time cannot be used at all. A cycle of initialisers that comes back to a field follows the author's rule in any package.
- A library's object never counts as "never read". Its `clear` counts as setting it only in the libraries that the manual names, and in fastutil only if tasks keep away from `elements` and `defaultReturnValue`.

None of the 45 now differs. Fourteen more, of everyday uses of holders and of those libraries, end as they did before.

**Test.** `StaticsTest.initialisersAndOtherPackagesMeanWhatTheyMeanInPlainJava`.

**Cost.** A task walks once more over a changeable static object that a holder's initialiser reads, and its writes are then watched. A static collection of another library that each task clears now fails: make it a local variable.
