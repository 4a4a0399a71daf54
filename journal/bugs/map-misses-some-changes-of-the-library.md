# `map` misses some changes of the library, and can inflate two views (open)

**Found by** a model tester, who compared `map` with the built-in one.

| Seen | Cause |
|---|---|
| After `calendar.mdays[1] = 30`, `monthrange` still gives 31 | A changed variable that the code does not name fails only if it was a constant, or is the script's own code |
| After `np.log = np.log2`, `getattr(np, name)` gives the old function | The same |
| A row with `table[:-1, 3]` and `table[1:, 3]` of a table of over 1 GiB fails for lack of memory | Views that overlap are [laid into one block](map-lost-constants-flags-and-views.md), with the gaps between their elements. `copy()` avoids it |

**Fix.** None yet. The library changes many of its own lists and tables as it runs, so failing on each that differs would refuse right scripts.

**Tests.** `known_scripts.txt`, expected to fail.
