# A marked flag excused the draws behind it

**Found by** a model tester, with `quarry run` beside 0.6.0 and plain Java.

**How it showed.** `if (left == 0) { bits = random.nextLong(); left = 64; }` gave every task the same bits, where 0.6.0 refused it. So did any draw after an `if` on a marked flag that had an `else`, and a seed there was not counted. A constant seed in the `else` itself was counted.

**Cause.** Such code counts as a set-up, in which every draw was allowed. A set-up ended only at its branch's target, which the jump over an `else` never passes.

**Fix.** A set-up may draw only from what the task or the set-up itself has seeded. It ends at every jump out of it, and an `else` can be one.

**Test.** The cases with `left`, `key` and `else` in `GeneratorsTest`.
