# Text changed on its way to the user

**How it showed.** Carriage returns became `?` in files, and halves of surrogate pairs became `?` even with `--json`, which merged a map's keys.

**Found by** a review of release 0.2.0.

**Cause.** The filter that keeps a job from steering the terminal was applied to all output. UTF-8 cannot carry half of a pair.

**Fix.** JSON escapes every control and every half pair (`EscapingWriter`). Bare text goes to a file or pipe as it is, and to a terminal with its controls spelled out. `verify` undoes those escapes before Jackson sees them, since it refuses them in keys.

**Test.** `OutputTest`, and `FoldersTest.anExportOfOddKeysVerifiesHoweverItIsSaved`. `CommandsTest.aJobCannotSteerTheTerminal` expects the spelled form where it expected `?`.

**Cost.** The Windows launcher cannot tell a file from a terminal, so there bare text always has its controls spelled out. `--json` is exact everywhere.
