# `map` took a reused local name for the module that it had held

**Found by** a model tester, who compared `map` with the built-in one on a real grid, and searched its peers' files for a secret.

**How it showed.** After `it = db` and then `it = row`, `it.password` published `db.password`. And `(a if x else b).RATE` sent only `b.RATE`, so the task failed.

**Cause.** `_loads.py` only ever added modules to a local name, and forgot the top of the stack at a jump.

**Fix.** A computed value ends what a name stood for. The first branch's modules arrive at the end of the choice.

**Test.** "a local name for a module, and then for an object" in `interpreter/tests/scripts.txt`.
