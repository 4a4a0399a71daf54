# Generators that 0.6.0 had refused gave every task the same numbers

**Found by** the author of the rule that replaced the names. A model tester found two more kinds.

**How it showed.** Eight tasks drew one number from a marked object's `nextLong`. It read a digest, or kept its factor in a field, or replaced a state of 0 by a constant.

**Cause.** The code of the first two shows no scrambling, and the third seemed to seed itself.

**Fix.** [The rule of names is back](../generators-without-names.md#why-names-stay-beside-it), with its own list of what is seeded.

**Test.** The cases of `Words`, `Hashed`, `Guarded` and `Tuned` in `GeneratorsTest`.
