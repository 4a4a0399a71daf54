# `map` published what only a constructor loads

**Found by** a model tester, who compared `map` with the built-in one on a real grid, and searched its peers' files for a secret.

**How it showed.** An object's `__init__` fetched its data with a token. The function only read the finished object, and the token was stored on every peer.

**Cause.** Every method with two underscores counted as reached, though an object arrives without a call of its constructor.

**Fix.** `__init__` and `__post_init__` count only if code can get the class: from a variable, a default, an argument or any data that it reaches (`_held.py`), through a class method, or by `type`, `__class__`, `__init__`, `getattr` or `replace`. Otherwise a constructor that needs more variables fails when it is called. `__enter__` and `__exit__` count only if some code has a `with`.

Matching the class's name against the code's words was judged first. It would refuse a dictionary of classes, which is what the manual advises.

**Cost.** With the search for views in a row, preparing 100,000 rows of objects takes 2.6 to 3.3 s of CPU time, for 2.0 to 2.2 s before. 20,000 rows of two arrays take 0.9 to 1.0 s for 0.5 to 0.7 s, and a global of a million floats 0.3 s for 0.2 s. These are two alternating runs on a busy machine.

One call of `type` made all constructors count, and the other special methods always did. Both [were mended later](map-published-special-methods-globals.md).

**Test.** "what only the constructor of a finished object loads" and "constructors that code can reach" in `interpreter/tests/scripts.txt`.
