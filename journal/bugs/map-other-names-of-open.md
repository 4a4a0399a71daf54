# `tokenize.open` read an unsent file as absent

**Found by** a model tester, who compared `map` with the built-in one on a real grid, and searched its peers' files for a secret.

**How it showed.** Under `except OSError`, a file of the script's seemed not to exist.

**Cause.** The runtime replaced `open` in two modules, and others had kept it under another name.

**Fix.** It is replaced in every module that holds it.

`io.FileIO` [was mended later](map-lost-constants-flags-and-views.md).

**Test.** "a file that the library opens under another name" in `interpreter/tests/scripts.txt`.
