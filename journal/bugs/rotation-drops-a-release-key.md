# A rotation dropped the operator's own release key

**How it showed.** `rotate` from a restored folder, or one that 0.4.0 made, dropped the release key and what it had published, unless the key's file was at hand. It said so only afterwards.

**Found by** a model testing the operator's tools.

**Cause.** Without its file, that key [looks like a thief's](thiefs-release-key-outlasts-a-rotation.md).

**Fix.** `rotate` changes nothing, and asks for `--key FILE` to keep the key or `--force` to drop it.

**Test.** `CommandOrdersTest.anOldCopyRotatesWithoutDroppingALaterReleaseKey`.

**Cost.** After a thief has named a release key, `rotate` needs `--force`.
