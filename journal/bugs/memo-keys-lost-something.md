# A memo's key could lose what its value depends on

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** An independent tester (a model) keyed a memo by `hand.toString()`, where a card printed only its rank. Plain Java and the job gave different values, and nothing failed. Seventeen more programs did the like.

**Cause.** The proof trusted any `toString` that the JDK calls, any `valueOf`, and any `equals` that merely read each field. It ignored a write between making a key and using it, and watched a key's source only if that was a parameter.

**Fix.** What is not proved is checked as the task runs, or is no key.

- `KeyTexts` looks at each object before its text goes into a key.
- `ComparedFields` follows every path of an `equals` or `compareTo`. `KeyWatch` holds each part of a key to the result, at any depth.
- `KeySources` keeps every source in a local variable. If anything may write between the copy and the miss, both are noted and compared.
- A memo may not keep an array that another task holds, unless no task writes to arrays of that type.

**Test.** The cases named `Key…` and `Miss…` in `memos.java.txt`, with ordinary keys that must still run.

**Cost.** A sorted copy as the key fails if the miss reads the original, even where order does not matter. So does an `equals` with a loop, and a `compareTo` made of `Comparator` calls. A job that does nothing but fill a memo with lists as keys took 15.7 s of processor time, against 12.5 s, in single runs on a busy machine.

**What failed.** Allowing only records and the JDK's classes as keys would have been a few lines, but a state class with a generated `equals` is everyday code.
