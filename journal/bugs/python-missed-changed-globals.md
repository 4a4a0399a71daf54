# A Python task changed a global, and nothing failed

**Found by** a model tester, in ten ways.

**How it showed.** Other tasks used the old value after a task had rebound a global to a module, set an attribute of a task or an enum's member, changed a `np.poly1d` or an entry `"__total__"`,
advanced a generator, imported a module that sets up another, or changed `decimal`'s exponents.

**Cause.** The watch skipped whole kinds of things, on the guess that only the interpreter changes them.

**Fix.** It follows everything, and names the entries that may change. A module is watched from the end of its own import, or of its package's. A child gets its parent's limit of recursion.

**Tests.** `test_a_changed_global_fails` and the two after it in `test_differences.py`, and "rows that change what they share" in `scripts.txt`.
