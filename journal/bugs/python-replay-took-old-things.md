# `replay --with` gave wrong values for a job in Python

**Found by** a model tester, who compared it with `quarry run` of the fix.

**How it showed.** The task got another global object than it had held, ran the old text of a lambda, or gave one `await` the values of another. A child's value was printed as the bytes of its pickle.

**Cause.** A global object travels as its address in the imported memory, a lambda as its bytecode, and a join's answer by its position. All three are right only for the code that made them.

**Fix.** The first two carry a hash of the job's sources, and each answer a hash of its calls. The replay is refused if one differs. A task of other code gives its value as a result.
Naming a global by its path was not tried: a fix may reorder a list, and the path would then give another object too.

**Test.** `test_a_fix_is_replayed_only_if_the_task_fits_it` in `interpreter/tests/test_grid.py`.
