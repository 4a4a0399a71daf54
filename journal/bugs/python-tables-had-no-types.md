# A sweep of a job in Python was read without its types

**How it showed.** Between semicolons, `label: str` got `12345` for `12.345`, and `list[float]` got one number for `100,200`. An earlier output's `value` never reached a parameter of that name. A named tuple's other field was dropped for a default, and `NaN` became a text.

**Found by** two model testers, on real processes.

**Cause.** The table's reader knew only a record's components, and took Python's arguments for those of C. Python matched the titles afterwards, by rules of its own.

**Fix.** Loading a job gives a `Parameter` for each of `main`'s. `Sweep` matches columns and fields, and `Words` checks forms, for both languages. Python only parses, and now refuses `1e999` and a float that was cut in print, as Java does. The command names the parameters that take their defaults.

**Test.** `interpreter/tests/test_tables.py`.
