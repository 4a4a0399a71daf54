# Python's `map` published variables that the function did not reach

**Found by** a model tester, who searched other members' stored jobs for a secret that was in no source file.

**How it showed.** `sorted(xs, key=abs)` sent the module's variable `key`. A row with the word "password" sent `password`. `model.data` also sent `db.data`.
`sys.maxsize` sent the script's `sys.excepthook` with the token that it uses. A dictionary's `values()` sent its keys.

**Cause.** One set of names decided for all modules. It got every attribute's name, keyword and string in the code, and every string of the rows.

**Fix.** `_loads.py` follows the bytecode, and gives pairs of a module and a name. A variable is sent only if reached code loads it as its own global, or from a module that the code itself identifies.
A view is sent as its items.

A job from a file had a mistake of the same kind: the comment `# TODO: import keys` took `keys.py` along. Comments are now skipped, as `PythonTest` checks.

**Cost.** `getattr(model, name)` fails with the variable's name, even if a row or a string spells it. So does an attribute of a module that arrives as an argument.

**Test.** "secrets with the name of a keyword, ..." in `interpreter/tests/scripts.txt`.
