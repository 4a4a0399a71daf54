# `map` refused a global `np.finfo(float)`

**Found by** a model tester, who mapped functions over ordinary globals of NumPy's.

**How it showed.** The job "cannot be imported", since `finfo.__new__()` lacked an argument.

**Cause.** NumPy's own pickle of it cannot be read.

**Fix.** It is sent as the call that makes it.

**Test.** "NumPy's limits of a type as a global" in `interpreter/tests/scripts.txt`.
