# `map` published what special methods load

**Found by** a model tester.

**How it showed.** A class's `__repr__` or `__init_subclass__` loaded a token. The function never caused that call, but every member could read the token. One call of `type` did the same for all constructors.

**Cause.** Python calls these methods without their names, so the client took them all for reached.

**Fix.** They now bring code, and never data. A first pickler leaves them out, and notes each variable, default, class and file that it sends. A second one writes the job, and refuses all other data.
A method that needs more is not sent. A task that calls it fails and names the variable, even while the job's objects are being read.

A special method still counts as reached where the code shows the call: by its name, `with` for `__enter__`, a held class or `type(x)(...)` for constructors, `MODEL(x)` for the `__call__` of what `MODEL` holds, and a sent object for `__setstate__`.

| Option | Why it lost |
|---|---|
| Count a method if the code has its operator | Nearly all code has a subscript, a call and a comparison |
| Let numbers through | A key or a salt is a number too |
| Send the special methods last, as unnamed ones are | Reading an object may call them, and would skip them in silence |

**Cost.** A right script whose `__add__` alone loads `MODULUS` now fails, until the function names that variable or the class holds it. A job with such methods pickles its globals twice, and its rows once. For a global of 100,000 objects that took 7 to 11 s in place of 4 to 5 s, in three alternating runs on a busy machine.

**Tests.** The scripts on special methods and constructors at the end of `scripts.txt`.
