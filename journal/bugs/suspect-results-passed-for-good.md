# A result in doubt came with status 0

**How it showed.** `verify` with no profile said `"valid": true` for an export of any cooperative. A result that might rest on convicted members came with a warning and status 0, so a script went on with it.

**Found by** a model that read the defaults, and ran the first.

**Fix.** `verify` needs a profile or `--root-key`. Every client withholds such a result unless it is asked for by name. The status is a new one, 4, since the job did not fail and its files are sound.

**Test.** `ConvictedResultTest`, `SuspectResultTest` and `GridTest`.
