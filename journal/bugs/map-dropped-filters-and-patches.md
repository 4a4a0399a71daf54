# `map` dropped some of the script's changes to the library

**Found by** a model tester, who compared `map` with the built-in one on a real grid, and searched its peers' files for a secret.

**How it showed.** After `simplefilter("error", np.RankWarning)`, a poor fit passed as a good one. A registered dialect of `csv` was unknown, which `except csv.Error` hid. A method that the script had put in `Fraction` was ignored.

**Cause.** Only filters of built-in categories were sent, dialects not at all, and patches were looked for in modules but not in their classes.

**Fix.** A filter is sent if the job has its category. Dialects are sent. A patched method fails when it is called.

A changed constant, such as `np.euler_gamma = 0.5`, [was mended later](map-lost-constants-flags-and-views.md).

**Test.** "warnings of NumPy's ..." and "a dialect, and a method ..." in `interpreter/tests/scripts.txt`.
