# A thief's release key outlasted a rotation

**How it showed.** A copy of the root key named its own release key. `rotate` learnt that charter and signed it anew, so the thief could still run any program. With a far date on that key, no `release key` could replace it.

**Found by** a model reading what an old root key can still do.

**Cause.** The rotation carried over the release key and its date, whoever had named them.

**Fix.** `rotate` keeps only a key that the folder made, or whose file it is shown, and starts the dates afresh. A retired root's charter brings no release key back.

**Test.** `RotationTest.aReleaseKeyThatAThiefHasNamedEndsWithTheRotationWhateverItsDate` and `CommandOrdersTest.aRotationKeepsTheFoldersOwnReleaseKeyButNotAThiefs`.

**Cost.** A restored folder, or one of 0.4.0, [needs the key's file](rotation-drops-a-release-key.md) beside it or `--key`.

**Still open.** [What no rotation cures](../limits-of-keys.md).
