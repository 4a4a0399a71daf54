# Python's `map` ran code that only looked like the script's

**Found by** two model testers, one of whom tried situations from public reports about similar systems.

**How it showed.** With no error, the grid ran the other of two lambdas on a line, a file's new text after an edit, or its old text after a second `%run`. It merged two modules of one name,
took a class from an edited file, took a folder `work-packages` for an installed one, and copied an installed package's objects. Functions from `%run` and `%%time` ended in misleading errors.

**Cause.** Functions were compared without their jumps, parameters and keywords, and classes by a few names. Modules were found by their names. The file's text came from a cache.

**Fix.** [The grid gets the script's objects](../map-sends-objects.md), and imports none of its modules.

**Tests.** `interpreter/tests/test_generated.py` compares generated scripts with the built-in `map`. `scripts.txt` has each case, from "lambdas on one line" on.
