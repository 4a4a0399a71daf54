# A keeper that was cut off called off all of its side's work

**How it showed.** After a cut of two minutes, the large side ran again nearly every leaf that the small side had finished. No answer was wrong.

**Found by** a model that traced the extra runs of `lab sim fleet`.

**Cause.** The other keepers replace one that is cut off. At the healing it learns that, and releases its loan of the root. It was that holder's only lender, so the release went down the whole tree.

**Fix.** A keeper that has lately found half of the others gone first sends its ticket to two of them, and releases the loan 10 s later. Their holder takes that one over, and [the trees are united](../splits.md).
A keeper takes one such ticket from each former keeper of the job.

**Test.** `HealingTest`. Without the fix, 300 to 360 core seconds run again after the healing. With it, 105 to 145 do.
