# A library's class ran without the changes of its failed initialiser

**How it showed.** A plugin class added itself to a registry and then read the clock. The job called the plugin's static method and found the registry empty, with no failure. An earlier reading of the code had suggested it, and model-written programs confirmed it.

**Found by** an independent tester (a model), who left it as a lead.

**Cause.** A library's initialiser that cannot run is left out, and only its own fields were put out of use.

**Fix.** If the initialiser, or one that it sets off, might change another class's field, none of its class can be used (`InitialiserOrder.leaveOut`). A call on another class's static object counts as a change unless it is known to read, or the object has no fields.

**Test.** `initialisers.java.txt`, from `RegistersItselfAndThenFails` to `OnlyReadsAnotherAndFails`.

**What failed.** Counting every such call barred Kotlin's `Random`, whose initialiser asks an object without fields for a generator.
