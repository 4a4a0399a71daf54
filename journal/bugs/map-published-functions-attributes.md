# `map` published a function's attributes, a decorator's data, and what a comment calls

**Found by** a model tester, who searched the files that `map` sends for a token.

| Seen | Cause | Fix |
|---|---|---|
| `login.key = TOKEN` was sent, though only `__repr__` calls `login` | The check of attributes stood in the loop over defaults and cells, so a function with neither skipped it | It stands outside |
| An object that wraps a special method was sent with its data | It has `__wrapped__`, and so passed for code | It counts as data |
| A comment or docstring with `CLIENT()` sent all that `__call__` loads | Calls were found by a pattern in the text | They are found in the syntax tree |

**Still open.** A number in the default or closure of a method that never runs is sent, such as `salt=PIN`. Withholding those would fail each class that a function makes for a modulus. `known_scripts.txt` shows it.

**Test.** "data that a function or a decorator holds ..." in `scripts.txt`.
