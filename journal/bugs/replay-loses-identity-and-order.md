# `replay --with` lost identities and orders

**How it showed.** A last join that used `==` or `indexOf` on what a child gave back printed a wrong answer with status 0, even with no edit. Two equal sentinels became one. After a mended `compareTo`, a `TreeMap` did not find a key that it held.

**Found by** an independent tester (a model), on real processes.

**Cause.** A continuation and its values were translated apart, without their labels. Constants were matched by their contents. Trees and heaps were built in the old order.

**Fix.** Both are handed on together, as a run would do it. A mend is refused if it needs an identity that the failed job did not keep, if it makes a sentinel doubtful, or if it changes the order of what the task holds.

**Test.** `MendedRunTest.aMendGivesTheAnswerOrIsRefused`.

**Cost.** A task that holds one of two equal static arrays or sentinels, or an edited one, cannot be replayed with `--with`.

**Later.** A mend that added `indexOf` or `==` on a checked task's value, or `==` on a memo's object, printed -1 or false. The failed job had passed a copy on, since it could not tell. Such a mend is now refused if the failed job has a checked task or a memo, and the task holds an object of a class that only the mended code may compare (`NewIndexOfACheckedValue`, `NewTestOf*`).
