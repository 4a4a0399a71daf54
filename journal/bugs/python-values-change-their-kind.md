# Python's values and folders reached a job as something else

**How it showed.** A list or a NaN became a `String`. `map` gave a whole second list to each row. An array of objects was sent as addresses, and one of doubles was read byte-swapped. Hidden files went into totals, and a name with a separate accent was not found.

**Found by** models that used the client as Dask's and NumPy's users would.

**Cause.** Arguments travelled as words, and inputs as bare bytes under the file system's own names.

**Fix.** [Both keep their kind now](../inputs-as-users-have-them.md).

**Test.** `python/tests/test_values.py` and `InputNamesTest`.
