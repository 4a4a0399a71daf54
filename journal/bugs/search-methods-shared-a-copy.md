# A search's methods shared one copy of a node

**Found by** a model tester, with a colouring bound that uses up its candidates.

**How it showed.** The largest clique was `12.0 []`, certified. The manual gives each call its own copy, but `bound`, `isSolution` and `branches` got one between them, as did `atLeast` and `atMost`, and `moves` and `score`.

**Cause.** A visit opened its node once.

**Fix.** Each call opens it again, unless it is a box or a record of numbers and enums. Decoding a node used to drop the visit's `@PerTask` fields, so it now runs apart from them.
An analysis of what each method writes could save copies, and was left out: the copies cost little, and a mistake in it would be silent.

The same tester saw that a problem's own `AbstractList` could count its calls in `modCount`, and so keep state between visits. A write to that field now makes the class one that can change, which a problem may not hold.

**Tests.** `SearchRulesTest` and `ChangingProblemTest`.
