# `map` pickled a notebook's shell, and with it all variables

**Found by** a model tester, who compared `map` with the built-in one on a real grid, and searched its peers' files for a secret.

**How it showed.** A function with `display(x)` or `!echo` in a branch that no row took was refused with "a job has at most 1,000 files of code". An object that held `globals()` took every variable of the script into the job.

**Cause.** IPython is pure Python, so it counted as a package to send. `get_ipython` is a method of the shell, which holds the notebook's globals as a plain dictionary. Only the limit on files kept them from the grid.

**Fix.** IPython's objects, and the dictionary of any imported module, are not sent. A task that uses one fails by name. So does one that calls a bound method of anything that was not sent, which had failed the whole job.

**Test.** "a notebook's commands in a branch ..." and "an object that holds the script's globals" in `interpreter/tests/scripts.txt`.
