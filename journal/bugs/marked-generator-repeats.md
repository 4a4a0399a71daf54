# A `@PerTask` generator gave every task the same numbers

**How it showed.** Eight tasks drew from a marked `new Random(42)`, and got one number between them. The error for a static `Random` had advised that mark, with a caveat.

**Found by** a model following the product's own advice.

**Cause.** Each task runs a marked initialiser again, seed and all.

**Fix.** A draw from a generator that a marked initialiser left behind fails, unless the task has seeded it. That covers generators within other objects, and the first value of a `ThreadLocal`. The error for an unmarked one says to make it inside the task.

A list of libraries' interfaces would have missed hand-written classes, so a generator is whatever has a method such as `nextInt` and is no iterator. Comparing its state when the task ends was the other option, but that names no line, and misses a draw before the seeding.

A model that tried the fix as a user found two gaps. `if (r == null) r = new Random(7)` still repeated, so a generator that is stored after its field was found empty now counts as the initialiser's.
A marked tokenizer with `nextInt` was refused, so any setter counted as seeding. That let `setSides(6)` hide a die that repeats, so it must now write a field that a method with a result writes too. A class whose only draw is called `next` is still missed.

t-digest picks pivots with a static `new Random()`, and needs `--per-task` and `--still-clock`. So a library's marked class may repeat under that option, which asks for it by name.

**Test.** `GeneratorsTest`.

**Cost.** A job in which only one task draws fails too, as 8 programs of the corpus do once marked. A marked `long` that a static method scrambles cannot be told from a counter, and still starts again in each task.
