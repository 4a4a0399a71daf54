# One liar could overwrite a job's static table

**How it showed.** A check whose task bytes named a static table as an argument made honest peers write to its rows. Later steps and later jobs with that code then gave 666 for 4. It was on the list of 0.2.0's known bugs.

**Cause.** Bytes may name a constant by number. Only the outer array was tested for a guard on its stores, and the rows had none.

**Fix.** An object is a constant only if every array that it reaches is guarded or copied (`Constants`). The walk also enters the JDK's entries, references, buffers and comparators. Model-written programs showed that a write to what those held was lost.

**Test.** `PoisonedConstantTest`, and `EntryHoldsArray` with its neighbours in `SharedObjectsTest`.

**Cost.** None was measured.
