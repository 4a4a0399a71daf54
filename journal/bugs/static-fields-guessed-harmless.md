# The analysis of static fields guessed "harmless"

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A Monte Carlo job with a lazily made `Random` repeated one trial, and the grid certified that. A dropped result, a running best, a lazy table and two initialisers that drew from one generator also gave other values than plain Java. It was on the list of 0.2.0's known bugs.

**Cause.** The sandbox judged by method names and code shapes, and took what it did not know for harmless. Its differential tests compared the runtime with itself.

**Fix.** The reading of the code only picks a discipline, and the task is held to it as it runs:

- An unknown call or an escape counts as a read and a write (`FieldUses`).
- What a memo or a lazy field holds is compared when the task ends, and a miss may use no field that tasks vary (`Misses`).
- Scratch space counts as set once the call that sets it has returned (`ScratchSites`).
- What an initialiser changes in other classes is observed (`InitialiserWrites`).

Model-written programs, aimed at the mended rules, then showed more:

- A memo that marks an entry before it works the value out, as a search of a cyclic graph does, remembered values that depend on where the first task entered the cycle. A miss that finds another's open entry now fails (`OpenEntries`).
- A key changed after it was stored, a miss sorted its argument, or a sorted table took two keys for one (`KeyWatch`, `MemoKey`).

A generated program, seed 700254, had a miss read a lazy field's value while the task had changed it for a while. What memos hold is now compared during a miss too.

**Test.** `StaticsTest` and `SharedObjectsTest` have a case for each. `PlainJavaTest` holds generated programs against their unchanged classes.

**Cost.** A memo's changeable keys and values are walked twice more. Four jobs that do nothing but fill large memos took 3 to 5 s under `quarry run`, against 1.6 to 2.8 s before, in single runs on a busy machine. A cyclic memo fails even where each entry point would have given the same values.

**What failed.** Refusing every memo that stores early would have been simpler, but `seen[n] = true; return memo[n] = …` is everyday code, and is right without a cycle.

**Later.** A task could still change a large static object by an unseen way, let a miss read it, and put it back: [mended too](undone-changes-unseen.md).
