# Python's `map` ran other code or settings than the script had

**How it showed.** `Client.map` gave another value than the built-in `map`, with no error. A model first compared 42 calls in [the trial of the release](../release-0.6.md), and found five cases.
Each got a rule of its own. Then 32 of 40 new scripts still failed, 24 of them with a wrong value. For example:

- A script's changes to its own modules were lost unless they were plain data: a registry, a closure's variable, a list of objects, a cached object.
- A class of the script's had the defaults, base and enum values that its source gives now, and its decorators ran twice.
- A module was edited after its import, and the grid ran the new code.
- A module seeded `random` at its top, and all rows drew the same number.
- A row's object was a copy of one that the function also knew, so `it in visited` was false.

**Cause.** The grid ran source again, and took the result for the script's state.

**Fix.** Source gives only code, and every variable comes from the script.

- The grid imports the user's modules. Then every global, class attribute, default and closure's variable is set from one pickle, so two names for one object stay one.
- What cannot be pickled becomes a stand-in that fails the task that uses it, with its name and a remedy. So an unused file or generator does no harm.
- A module's variable that no reachable code names gets such a stand-in too. The first version sent them all, and so would have published an unused password.
- Paths stay as they are, and the grid redirects `open` and `os.stat` to the files that were sent. Looking for another file beside the script fails. Rewriting the paths would have changed a value that holds one.
- A function of a module is taken from the import only if the file still compiles to its code.
- A class of the script's is made empty, with none of the user's hooks, and then gets its attributes. The search for a class's source is gone, with its two refusals.
- A long chain of objects is written piece by piece. The first version refused one as too deep for pickle.
- An object that equals only itself is not copied into a row if the function also reaches it.
- Common settings of the library are sent. Reading the script's environment, `globals()`, `numpy.seterr` with `"raise"` and `__subclasses__()` with a class of the script's are refused.

**Options not chosen.** These were judged, and not built.

| Option | Why not |
|---|---|
| Compare fingerprints of each module, here and on the grid | The two have other versions of Python and NumPy, and other last bits in their tables. Ordinary modules would be refused |
| Compare with a fresh import in a local process | The import's effects, such as emptying a log file, would happen twice |

The first fix had rejected sending objects whole, because copies break `is` and defaults keep the old objects. That was a wrong guess: it holds only if some names are left out.

**Tests.** `interpreter/tests/test_scripts.py` runs each script in `scripts.txt` against the built-in `map`. The tests of the first cases are in `test_grid.py`.

**Cost.** The data that the code names is sent, with the entries of its caches. Looking up a module's variable by a computed name now fails.
Preparing 100,000 rows of numbers takes 0.5 s of CPU time, as before. Rows of the script's own objects took 0.8 s, and now take about 3 s. These are single runs.
A task that changes a row's object now fails if one of the user's modules also holds that object.

**Still open.** Settings in the standard library or an installed package are lost, other than those that [the manual](../../docs/python.md#what-differs-from-your-python) lists.
A file elsewhere, or with a relative path, seems not to exist. `type` gives the stand-in's class, and two views of one array arrive as two arrays.
The time zone is UTC, and a generator that a cached function makes gives every row the same numbers.
