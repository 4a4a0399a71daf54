# `np.exp(it)` failed for an object with a method `exp`

**Found by** a model tester, who compared `map` with the built-in one on a real grid, and searched its peers' files for a secret.

**How it showed.** The task failed with "Dual.exp cannot be sent", if the method loaded a global.

**Cause.** An attribute of a module names no method, but a ufunc calls the method with its own name.

**Fix.** A ufunc that the code reaches names that method. Other functions of NumPy still do not, since `np.load` would then send the globals of every `load`.

**Test.** "a method that a ufunc calls" in `interpreter/tests/scripts.txt`.
